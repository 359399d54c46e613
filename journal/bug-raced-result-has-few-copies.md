# A signature whose ID was raced by another message is not stored by every party

**Found by** the independent checker, once [its excuse](excuses.md) for this was taken out.

Three messages raced for one ID, and one was signed. Eleven seconds later three disks were wiped. With all seven parties up again, a lookup by ID alone got `message_needed`, while the request itself still got its signature. An ID that was not raced survives that, since every party stores its result.

A seat that met another message first ignores the result, so only the four signers are sure to have it. A lookup by ID needs four copies, and the loss of four disks can lose the signature.

No fix was tried, for lack of time. The checker has its excuse back until then.

Test, expected to fail: `TestARacedResultReachesEveryParty` in `internal/testing/sim`.

State: open
