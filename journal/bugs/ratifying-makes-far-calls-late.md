# The Go SDK's calls are late if their fourth party is over about 110 ms away

**Found by** the harness, with `workloads/network/far.json --api sdk`. It is a cost of the fix for [cloned callers](cloned-caller-signs-twice.md).

**Cause.** A call with tries takes one trip to four parties to be signed, and one to be [ratified](../ratifying.md). With the fourth 150 ms away, that is 300 ms.

**Why it stays.** Any four parties must be able to sign a later try. So before the first try's signature is given, four seats must have shut that out. They can do so as they sign, which saves the trip, but then a machine that dies leaves its calls [in doubt](unsigned-id-ends-in-doubt.md) with six parties up. We took lateness at one site for the lesser harm. Jobs and plain JSON or gRPC calls do not pay the trip.

**Test**, expected to fail: `TestATryIsInTimeWithItsFourthParty150msAway` in `internal/testing/sim`.

State: open
