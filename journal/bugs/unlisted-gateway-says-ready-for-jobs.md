# A gateway that a successor does not list says that it is ready for jobs

**Found by** a model tester, on real processes. It came with [the fix for marks after a handover](marks-after-handover-need-a-carrier.md). Every job gets `retry`, with the cause, while `/readyz?jobs` gives 200, `doctor` passes, and `status` blames the parties.

**Cause.** Those ask only whether the store fails, and this refusal is the poll's.

**Left to try.** Have them ask `missesSuccessor` too.

**Test**, expected to fail: `test/open/testdata/campaign/unlisted-gateway-says-ready-for-jobs.mjs`.

State: open
