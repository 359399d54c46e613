# In a database that is not UTF8, two drivers gave one job two signatures

**Found by** a model tester (keys and the job store).

**How it showed.** In a LATIN1 database, a `lib/pq` worker and a `pgx` worker each signed `payout-müller-1042`.

**Cause.** `lib/pq` says that it sends UTF8, and `pgx` leaves the database's encoding in force. So the name became two rows.

**Fix.** No job whose ID is not ASCII is begun there. One that has a row goes on, since any single spelling would have renamed one driver's rows, and signed them again.

**Test.** `TestAJobThatDriversSpellDifferentlyIsNotBegun` in `test/interop`.

State: fixed
