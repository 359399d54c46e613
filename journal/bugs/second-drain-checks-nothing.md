# A second `party drain` said that the party could be stopped, without looking

**Found by** a model tester (operators' tools).

It exited 0 after 16 ms while the party was one of the last four. At one request a second, a first drain did too.

**Cause.** Every call shared the first one's outcome, and 400 ms without a request passed for no longer being needed.

**Fix.** Each call drains anew. It succeeds only while four other parties are ready and staying, unless this one is not signing anyway. Otherwise it fails after 28 s with the reason. The drain at SIGTERM is as it was.

**Cost.** One of the last four cannot be drained even when the cluster is idle. It can still be stopped.

**Test.** `TestADrainedPartyThatIsNeededAgainDoesNotDrain`.

State: fixed
