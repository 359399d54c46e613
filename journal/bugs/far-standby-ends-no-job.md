# With a synchronous standby 140 ms away, a gateway ended almost no job

**Found by** a model tester, which was trying to break [the gateways' notes](restored-job-store-signs-again.md).

One job of 300 ended.

**Cause.** A gateway had one count, whose row stayed locked while a commit waited for the standby. Each transaction thus took four round trips.

**Fix.** Each of its four connections has a count.

**Cost.** None.

**Test.** `TestAGatewaysCommitsDoNotWaitForEachOther` in `test/interop`.

State: fixed
