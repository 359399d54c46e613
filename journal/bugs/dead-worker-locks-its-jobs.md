# When a worker's machine died, some of its jobs were locked for two hours

**Found by** a model tester (the job store).

A worker that vanished between its update and its commit left the row locked until TCP's keepalive gave up.

**Fix.** A timeout of 5 s for idle transactions came first, and [left a gap](paused-worker-locks-job.md). The update and its commit are now one message.

**Test.** `TestASilentLinkHoldsUpNeitherSide` in `test/interop`.

State: fixed
