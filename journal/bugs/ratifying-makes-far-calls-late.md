# The Go SDK's calls are late if their fourth party is over about 110 ms away

**Found by** the harness, with `workloads/network/far.json --api sdk`. It is a cost of the fix for [cloned callers](cloned-caller-signs-twice.md).

**Cause.** A call with tries took one trip to four parties to be signed, and one to be [ratified](../ratifying.md). With the fourth 150 ms away, that is 300 ms.

**Fix.** [Votes](../votes.md) replaced ratifying. A ballot on a distant lane declares so few seats that the near ones choose, so no caller makes a second trip to the fourth party.

**Test.** `TestACallIsInTimeWithItsFourthParty150msAway` in `internal/testing/sim`.

State: fixed
