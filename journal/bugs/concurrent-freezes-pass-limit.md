# Freezes that are made at once can pass a group's limit

**Found by** a model tester.

Three coordinators were each near another four parties. Under a limit of 200, a call of 100 paths at each succeeded, in ten groups of ten.

**Cause.** Each party keeps to the limit in what it has certified or stored, and a certificate takes four. Any two calls share a party, but three need not.

**Bound.** Seven parties certify at most seven times the limit, so a cell's certificates cover at most 7/4 of it. Cells that are cut apart each count for themselves. A party's memory is bounded by itself.

**Weighed.** [Each way to an exact limit](../identity-of-freezes.md#the-limit) lets one party, or a tie, refuse a freeze that is within it.

**Test.** `TestFreezesThatAreCertifiedAtOnceKeepWithinTheLimit` in `internal/party/freezes`, which also checks the bound.

State: open
