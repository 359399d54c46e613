# A lookup of a call that its caller had abandoned waited about 3 s

**Found by** the independent checker, in 30 of 359 such lookups with no fault in play.

All four members kept their shares, and rebuilt the signature only once those counted as orphans. An attempt that had not finished gave `retry` until the stamp closed.

**Fix.** A member that has held a lookup for the time of a hedge starts the orphan's inquiry at once, and answers with the result. The call's next try, if there is one, gets that same signature. An unfinished attempt gives `not_found`.

**Test.** `TestALookupOfAnAbandonedCallIsAnsweredInTime` in `internal/testing/sim`.

State: fixed
