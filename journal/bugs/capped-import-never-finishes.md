# Under a cap, a failed import could never be repeated

**Found by** a model tester.

**Steps.** Cap a client at 3,000 keys. Let an import of 1,000 fail half way, mend the fault, and repeat it.

**Result.** Every repeat got `retry`, and so did every other call for a key.

**Cause.** The fix of [crash-lets-client-pass-cap](crash-lets-client-pass-cap.md) counts each unfinished run sevenfold, and only a repeat finishes an import. That count refused the dry run with which the command begins. A party that held one unfinished lot also refused the repeat of another that only its peers held.

**Fix.** Such a party now answers an import's Deal as "crowded", and checks the lot without endorsing it. So a dry run passes, and the coordinator hears of any party's unfinished lot and finishes it. The command sends unfinished lots first. A call that must wait is told to repeat or withdraw the import.

Failed creates never blocked a client for good, since the parties finish those unasked.

**Cost.** Until it is repeated or withdrawn, a failed import that holds over a seventh of the room stops the client's other new keys. Counting it once would need every party to know its peers' locks.

**Test.** `TestFailedImportsNearACapCanBeRepeated` and `TestFailedCreatesNearACapHoldUpNoOtherForGood` in `internal/keys`.

State: fixed
