# With two hosts, a gateway stayed at a deposed primary that had come back

**Found by** a model tester, which was trying to break [the gateways' notes](restored-job-store-signs-again.md).

No job was signed, though the second host had them all.

**Cause.** Only an address that gave no connection was passed over.

**Fix.** So is one whose store is refused, or whose transaction times out. The error names it.

**Cost.** None, now that [`doctor` does the same](doctor-stays-at-deposed-primary.md).

**Test.** `TestAGatewayLeavesAHostThatLacksItsJobs` in `test/interop`.

State: fixed
