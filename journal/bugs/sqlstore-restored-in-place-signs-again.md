# `SignJob` signed again after `sqlstore`'s database went back to a snapshot in place

**Found by** a model tester, at 0.7.0. The manual gave it as a limit, and 0.8.0 as a known issue.

**Steps.** Copy PostgreSQL's files, sign a job with `SignJob`, and start the copy at the same address. The job then got a second signature, with no error.

**Cause.** `sqlstore` knew a restore only by the server's timeline, its address and the transaction that wrote one row. A snapshot has all three, and looks like a restart.

**Fix.** [The parties witness it](../witnessing-sqlstore.md), with no change to programs or to the table's columns. That page has the cost and the limits.

**Tests.** `TestSignJobSignsNoJobAgainAfterASnapshotIsRestoredInPlace` and the rest of `test/interop/witnessed_test.go`, and `internal/party/marks/clients_test.go`.

State: fixed
