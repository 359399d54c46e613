# Freezes that are made at once can pass a group's limit

**Found by** a model tester.

Three coordinators were each near another four parties. Under a limit of 200, a call of 100 paths at each succeeded, in ten groups of ten.

**Cause.** Each party keeps to the limit in what it has certified or stored, and a certificate takes four. Any two calls share a party, but three need not.

**Fix.** Before a party first signs for a target, it claims it, and counts what any three peers have frozen, reserved or claimed. Whoever begins that last sees every call that gets a certificate. A claim that does not fit gets `retry` and is dropped, so racing calls leave the room for their repeats. Far from the limit, peers give only counts.

**Weighed.** [The other ways](../identity-of-freezes.md#the-limit) let one party or a tie refuse a freeze. Counting against 4/7 of the limit is smaller, but a group that is within its limit today could then freeze nothing.

**Cost.** A target's first freeze takes one more round trip between the parties. Cells that are cut apart still count for themselves, a restart forgets certificates that were never stored, and only 16,384 of those are passed on.

**Test.** `TestFreezesThatAreCertifiedAtOnceKeepWithinTheLimit` and three more in `internal/party/freezes/steps_test.go`.

State: fixed
