# On a thin uplink, the clients filled the link with repeats of their jobs

**Found by** a model tester.

At 5 Mbit/s, each package sent 19 MB for four batches of 1.8 MB, and signed nothing. At 1.5 Mbit/s, the Go SDK signed 20 of 32 jobs of 60 KB in 40 s.

**Cause.** A call was hedged while it was still being sent, and each try was given up after a fixed time. The Go SDK also hung up when its ping waited behind the jobs.

**Fix.** In all three, the repeats under way have at most 600 KB, though a call's own never keep it from a gateway that it has yet to ask. A try has more time for its bytes, and so has the SDK's ping. The packages now sign those batches in 7 to 12 s, and the SDK its jobs in 22 s.

Bounding only hedges lost. At 1.8 Mbit/s they pushed all four batches past the 10 s for which a gateway reads, and all four were then sent again together, for ever.

**Cost.** A client repeats its full batches one at a time, also after a failover. One of them may still go to every gateway. At 1 Mbit/s, only some of the four are signed within 30 s.

**Test.** "on a thin uplink, large calls are left to arrive, and few are copied" and "large calls all get past frozen gateways" in both packages, and `TestJobsThatFillAThinUplinkAreAllSigned`.

State: fixed
