# A repeat was told `outcome_unknown`, and the signature was handed over later

**Found by** the simulator, when the SDK's hand-over was held up for over 9 s.

The SDK had returned a signature that no party had. Its coordinator and a signer then died, and a repeat was told to go on under a new ID. The job then had two signatures.

No program is now given a signature [until two parties have synced it](../stored-before-given.md), so one that is still to be handed over has been given to nobody. But the hand-over may still arrive after the repeat's answer, and its caller then gets the signature.

`outcome_unknown` says that a signature may exist, so it is still true. But the job has two signatures of one message where one would do.

| Option | Verdict |
|---|---|
| Wait longer | A paused caller looks like a dead one, and every call must end. |
| The SDK drops an offer that is over 9 s old | It would lose the signature whenever the parties are away for that long, though nobody else has asked. |
| Seats that have told a repeat of doubt refuse the hand-over | It takes a further round before `outcome_unknown`, and four copies in place of two, since seats out of reach would still take it. An older SDK has returned the signature already, so hand-overs would have to say which kind they are. Not built. |

**Fix.** None of those. Now [only proofs are final](../only-proofs-are-final.md), so the repeat is in doubt for as long as any seat could take the hand-over. A caller that stops waiting knows that it may cause a second signature, and cancels first. The seats' 9 s timer is gone.

**Test.** `TestAHandOverIsTakenHoweverLateItComes` in `internal/testing/sim`.

State: fixed
