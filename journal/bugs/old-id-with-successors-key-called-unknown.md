# An old epoch's ID with a successor's key got `outcome_unknown`, though it was signed or could be

**Found by** a model tester, on real processes.

**How it showed.** After a handover, a signed ID was sent with a key that the successor had made. It got `outcome_unknown`, and not `id_conflict`. A cancel with that key gave an outcome too, and its ID was then signed with an older key.

**Cause.** A party said that the key was a later epoch's before it looked at the ID, and the coordinator made that final for every call.

**Fix.** Such a party now looks at its seat and its results first, and reports a conflict or a closed seat as for any key. The same word in a spend's reply only makes the coordinator ask. A cancel with such a key marks nothing, since no party can judge the client's right to it. So it is in doubt until the stamp closes.

**Cost.** One more round trip for an old ID with a new key. Cancelling one at once takes a key of the old epoch.

**Test.** `TestASuccessorsKeyConflictsWithTheOneThatAnIDIsBoundTo` in `internal/party/requests`, `TestACancelThatMarkedNoSeatHasNoOutcome` in `internal/coordinator/ballot`, and `TestAnOldIDWithASuccessorsKeyIsToldToTakeANewOne` in `test/e2e`. The script that found it now faults a later signature only if the cancel gave an outcome.

State: fixed
