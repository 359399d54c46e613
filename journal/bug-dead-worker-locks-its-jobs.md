# When a worker's machine died, some of its jobs were locked for two hours

**Found by** a model tester (the job store).

A worker that vanished between its update and its commit left the row locked until TCP's keepalive gave up.

**Fix.** Each transaction sets `idle_in_transaction_session_timeout` to 5 s as it begins. A worker that is paused for longer in mid-swap gets an error, and calls again.
One message with no open transaction would be better, but `pgx` returns rows only from a prepared statement.

**Test.** `TestASilentLinkHoldsUpNeitherSide` in `test/interop`.

State: fixed
