# One client that paged through its keys took a coordinator to twice its `memory`

**Found by** a model tester, at 0.8.0: pages of 10,000 keys took one of 192 MiB to between 329 and 373.

**Cause.** A host's timer cannot be stopped. That of a poll kept all the parties' pages for five seconds, after the caller's charge was given back. An order to make keys stayed for twenty.

**Fix.** `host.Timers` lets go of its functions when the work ends. Every poll and order uses it.

**Test.** `TestNoTimerKeepsAPollThatHasEnded` in `internal/peers/ask`. The tester's script now peaks at 159 MiB.

**Cost.** Two small allocations for each timer.

State: fixed
