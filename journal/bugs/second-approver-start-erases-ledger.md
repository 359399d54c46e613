# Starting the Solana approver a second time erased approvals from the running one's ledger

**Found by** a model tester (examples).

The second process read the ledger and cut it to the length that it had read, before it found its port taken. After a restart, the daily limit was passed by the lines that had been lost.
On another port, the two would each have allowed the whole limit.

**Fix.** The ledger is locked before it is read. Node has no `flock`, so util-linux's program takes the lock on a descriptor that the approver keeps. A lock file would outlive a crash, and an
abstract socket would not be seen from another container.

The ledger was also read into one string, which Node limits to 512 MB, so a model tester could not start it after 7.7 million approvals. It is read in pieces, and only the current day's requests are kept in memory. So a request that is repeated on a later day counts again.

**Test.** `TestTheSolanaExamplePaysEachJobOnceWithinItsLimits` in `test/interop`.

State: fixed
