# With `lib/pq` behind PgBouncer, one cancelled `SignJob` made other processes' jobs fail

**Found by** a model tester (the job store).

When a context ends, `sql.Tx` rolls back first and closes its statements afterwards. By then the pooler had given the server to others, with the named statement still on it.

**Fix.** The store sends its own `BEGIN` and `COMMIT`. A swap whose caller has left gets a second to finish. After any error the connection is closed in mid-transaction, so the pooler drops that server connection.

**Test.** `TestACallerThatLeavesSpoilsNoServerOfAPooler` in `test/interop`.

State: fixed
