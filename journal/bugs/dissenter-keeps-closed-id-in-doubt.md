# With one dissenting operator, a crashed coordinator's cancels stay in doubt

**Found by** a model tester, on real processes.

One operator revokes the client, and a coordinator is killed under load. Of its unanswered IDs, 11 of 18, 5 of 122 and 19 of 25 stayed in doubt with seven parties up.

**Cause.** `Book.find` answers for a dissenter before it looks at `Closes`, so only six seats close.

A test showed a second way. A signer whose operator revoked the client after its share only refused when pressed, so it was never heard.

**Fix.** Seats that have closed a name pass that on as a cancel, and a dissenter that has it from four closes the name too. A pressed dissenter owns to a share or a vote, by the same flags as any seat. That tells nothing new: it used to refuse in just those cases.

**Tests.** `TestOperatorsThatRefuseAClientKeepNoCrashedCoordinatorsIDInDoubt` in `internal/testing/sim`. The tester's script holds too. `TestAPartyThatRefusesAClientNeitherShowsNorDeniesItsSignature` demanded a bare refusal for a share. It now demands exactly the finding that owns to it.

State: fixed
