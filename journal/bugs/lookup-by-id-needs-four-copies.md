# A lookup by ID alone got `message_needed` for a signature that exists

**Found by** the independent checker, a model, after a member was paused during publication. A later run missed 20,613 of 97,811 signatures that were made near a fault.

**Cause.** A signature does not name its ID, so fewer than four parties could pass another's off as this one's. Three honest holders gave the same replies as three liars.

**Fix.** The client's tags do name the ID, the key and the message. Each signer now stores a *stub*, six bytes, of every party's tag. If too few parties have the result, the coordinator shows one signer's stubs to all, and each checks its own. Four that find theirs right include an honest one. The lookup then goes on as if it had brought key and message.

In two recorded runs under faults, the lookups that missed such a signature were 3 of 2,056, and none.

This page once proposed the signers' own signatures on each result, at several times the size.

**Cost.** By count, 43 bytes more to each member for a request, which is 6% of the traffic between nodes, and 59 more in each signer's details, which is 18% of them. `message_needed` now takes all seven parties' word, since any that is away may be a signer.

**What is left.** Four holders are still needed for a result of 0.6.0 or earlier, and if the client that asked is no longer listed. Once every signer has lost the message, no lookup by ID alone can give it.

**Test.** `TestALookupByIDNeedsOnlyOneSigner` and `TestNoLookupGivesAnotherIDsSignature` in `internal/testing/sim`. Seven older tests whose lookups need four holders now run on results without stubs.

State: fixed
