# The example workers used a stored value whose directory might not be synced

**Found by** a model tester, by reading (examples).

A worker that found a request ID or a signature already stored used it at once. If its writer had died between the link and the sync, a power cut could take the ID back after it was signed.

**Fix.** Whoever reads a value syncs its directory first, which costs one sync for each value.

**Test.** `TestAReplacedWorkerGetsTheSameSignature` in `test/interop` watches for the sync with `strace`. No power cut was made.

State: fixed
