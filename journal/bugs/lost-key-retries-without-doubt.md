# An ID whose key only an absent party had got a plain `retry` for ever

**Found by** the simulator, in seed 9006042 at `40d7f10b`, at 2-of-3: parties 1 and 3 "have fewer keys than they had, and have yet to copy them".

**A wrong guess.** We took it for a stall in catching up. The trace shows none. A key was made, all three parties were forked from disks older than that, and healing kept the forks of 1 and 3 and left party 2 down. No running party had the key. With that one refusal excused while a party is down, the seed passes.

**Cause.** The coordinator was right [not to call the key unknown](rolled-back-quorum-calls-key-unknown.md), and the simulator was wrong to demand a final answer. But the refusal blamed the wrong parties, and looked like one that passes by itself, so a caller could not know to stop waiting.

**Fix.** While some party is out of reach, the refusal names it. For a call about a request ID it is also marked `in_doubt`, with those parties as unheard (rule 31).

**The referee, again.** Seed 51 later met the same state with seats still open, and the referee demanded `not_found` of a lookup that brought the key. Parties without a key cannot check the policy for it, so they do not look. The referee now takes doubt in just that case.

**Test.** `TestAnIDIsInDoubtWhileOnlyAbsentPartiesHaveItsKey` in the simulator.

State: fixed
