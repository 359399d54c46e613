# One old disk hid a key that had been returned

**Found by** a model tester, on real processes.

**How it showed.** Three parties stored a run and missed its certificate. The other four finished it, and the key signed. With three of those down and the fourth on an older disk, 40 of 40 calls said `unknown_key` or left the key out.

**Cause.** A party with a lock asked its peers, but was sure once three of them listed no certificate.

**Fix.** A party must have [heard from every peer since it started](rolled-back-quorum-calls-key-unknown.md). That is not enough if the three were only cut off. So a party whose lock has the label or key that is asked for also needs fresh word from all six peers. So does a listing of a group with a lock or an unconfirmed run.

**Cost.** If a party dies while keys are being made, their group cannot be listed until it is back, on its own disk or an empty one. Other labels, keys and groups are not held up.

**Test.** `TestOneOldDiskHidesNoKeyThatTheOthersHaveStored` and `TestALockHoldsUpOnlyTheQuestionsThatItBearsOn` in `internal/keys`.

State: fixed
