# A brief delay let memory clones sign twice

**Found by** a model that reread [the sooner detection of failures](../failing-sooner.md), and shown in the simulator. No release had it.

On a quiet host, a coordinator suspects a party that is 29 ms overdue. Three parties were cloned, and the one other voter's messages to a second coordinator were held for 82 ms. That coordinator gave the ID a second signature. In 0.8.0 it took a delay of 96 ms.

**Cause.** Suspicion shrank `Judge.Punctual`, which also says whom a canvass waits for. The judge's comment said that a wrong guess costs only a hedge, and we believed it.

**Fix.** `Punctual` ignores suspicion. Only a proposal, which other seats can vote on as well, gives up on a suspected party.

**Cost.** When one or two machines die, a call that has moved from a dead coordinator waits for their parties for up to 96 ms, as in 0.8.0. Three that fall silent together still end a canvass sooner, as they did then.

**Test.** `TestACloneHidesNoVoteBehindABriefDelay` in `internal/testing/sim`.

State: fixed
