# A memory clone on each side of a split gives one request ID two signatures

**Found by** the harness's `memory-clones` workload, and by reading the threat model against the promise on retries.

**How it shows.** Party 1's live memory is cloned, and the network is split into {1a,2,3,4} and {1b,5,6,7}. Each side has a coordinator, and is sent the same request. Each returns a valid signature, and they differ. No nonce is reused.

**Why it has no fix.** Both copies hold the stamp's seat, with the same keys, so nothing that 1a can say differs from what party 1 would. Side {1a,2,3,4} thus hears just what it would if 5, 6 and 7 had lost power, and in that case it must sign. The same goes for the other side. Their signatures could be equal only if the nonce followed from the request alone. With different signers and a dishonest coordinator, that is the nonce reuse which this system exists to prevent. Asking five parties would close it, and would give up signing with any four.

A fork from a disk is not such a clone. It is a new incarnation, and has no seat in the stamp.

**Tests.** In `internal/testing/sim`, `TestEitherSideOfASplitMustSignAlone` shows the duty of each side, and `TestACloneOnEachSideOfASplitGivesOneSignature` is expected to fail. [Without a split](clone-race-signs-twice.md) the argument does not hold.

State: no fix
