# A repeat was told `outcome_unknown`, and the signature was handed over later

**Found by** the simulator, when the SDK's hand-over was held up for over 9 s.

The SDK had returned a signature that no party had. Its coordinator and a signer then died, and a repeat was told to go on under a new ID. The job then had two signatures.

No program is now given a signature [until two parties have synced it](stored-before-given.md), so one that is still to be handed over has been given to nobody. But the hand-over may still arrive after the repeat's answer, and its caller then gets the signature.

A paused caller looks like a dead one, so no wait rules that out, and every call must end. To refuse the hand-over, the parties would have to forget a signature that an older SDK has returned. `outcome_unknown` says that a signature may exist, so it is still true.

**Test.** `TestTwoPartiesHaveSyncedWhatIsGiven` and `TestARepeatIsToldToRetryWhileAHandOverMayCome` in `internal/testing/sim`.

State: no fix
