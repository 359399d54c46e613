# A gateway signed a job again while it linked to a successor

**Found by** a model tester, on real processes, in [the fix for marks after a handover](marks-after-handover-need-a-carrier.md). A gateway at a stale copy woke from a pause, or had just been listed, and gave a second signature within 300 ms. One that started with the successor's manifest said `never_signed` of a signed job. [One that starts with the old manifest](gateway-polls-before-it-hears-of-successor.md) had another cause. One that had started with the successor's manifest called a signed job `never_signed`.

**Cause.** Its two seconds of patience ran from the coordinator's start, and not from when it began to link to that successor.

**Fix.** A poll is refused until every later epoch that is known has been linked to, or has had its own two seconds.

**Cost.** Jobs get `retry` for a moment when a successor's manifest is first heard of, revised or installed.

**Test.** `TestAGatewayThatHasLongBeenRunningLinksToASuccessorBeforeItPolls` in `internal/coordinator/router`.

State: fixed
