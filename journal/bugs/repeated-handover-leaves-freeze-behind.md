# A repeated handover brought a frozen key without its freeze

**Found by** a model tester, on real processes.

Every old party lost a frozen key, the keys were handed over, and the old backup was restored. A second `succession run` passed, and the successor signed with the key.

**Cause.** Only the old parties' signatures on the estate waited for the freezes, and a handover that has once ended needs none. The command exited while it was still copying them.

**Fix.** An old party deals no key until every new party has signed for its table of freezes, and the command ends only on four old parties' word that this is so. Two things would have made that wait endless, and are allowed for: freezes that a live successor keeps making, and a successor that has one of its own.

**Cost.** The first handover copies the freezes before the keys, instead of beside them. Each run takes one more round trip.

**Test.** `TestNoKeyIsDealtAheadOfTheFreezes` and `TestARepeatedHandoverWaitsForRegainedFreezes` in `internal/keys`, and `succession_test.go` in `internal/party/freezes`.

State: fixed
