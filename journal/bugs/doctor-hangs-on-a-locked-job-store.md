# `doctor` hangs, printing nothing, while a paused gateway holds the file of jobs

**Found by** a model tester.

**Steps.** Two gateways share a file store. Pause one in its turn. Send jobs to the other, and run `doctor` with that one's configuration.

**Result.** After 45 s it had not ended, and had printed nothing. 87 of 87 jobs got `retry`, and the gateway's log had no line on the store.

**Cause.** `file.swap` ignores its context (internal/node/jobs/store/file.go), and waits in `flock` without limit (line 165). So neither `Check` nor `commit` keeps its five seconds (store.go, :165), and nothing is logged.

**Test.** `doctor-hangs-on-a-locked-job-store.mjs`, for `test/open/run`.

State: open
