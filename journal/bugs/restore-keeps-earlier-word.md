# A restore that failed left standing an earlier one's word that the party had every key

**Found by** a model tester of keys and backups.

**How it showed.** Every disk was lost, and a stale backup was restored. A second restore, with `--keys`, exited with 1 and said that the party was not taken to have every key. The parties started, and the missing label got a second key.

**Cause.** A restore that was not whole only left out its own claim. The log of standings took the highest claim of any record, and the mark `keys/restored` stayed.

**Fix.** A new kind of record withdraws the claims before it, and the mark goes with them. A restore writes one first if the mark is there, since it may be cut short. It also writes one whenever the backup is damaged or lacks a listed key, since a start removes the mark.

**Cost.** A sound party that is given a damaged backup must hear from whole peers again, or be restored from a whole one. A restore from a mistyped path withdraws the word of one just before it. If the disk damages the withdrawing record itself, the earlier claim counts again.

**Test.** `TestARestoreThatFailsWithdrawsAnEarlierOnesWord` in `internal/keys`. Each of its cases fails without the fix.

State: fixed
