# A restore beside busy gateways went unseen

**Found by** a model tester, on real processes. A dump was put back with `DELETE` and `COPY` in one transaction, under load. Lost jobs were signed again.

**Cause.** A transaction sought the required marks before the restore committed, then found its own mark's row gone, and inserted another. That stood for all the lost ones.

**Fix.** A transaction first locks its own rows. A writer with none inserts them, commits, and waits for every transaction that was then writing to the table, since a `DELETE` that had begun would miss them.

**Test.** `TestARestoreBesideBusyGatewaysIsALoss` in `test/interop`, for an old writer and a new one.

**Cost.** Two row locks in each transaction. A gateway that starts while someone holds a write to the table open gives `retry`, and says so.

State: fixed
