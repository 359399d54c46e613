# `SignJob` signs again after `sqlstore`'s database goes back to a snapshot in place

**Found by** a model tester, at 0.7.0. The manual gave it as a limit, with no test.

**Steps.** Copy PostgreSQL's files, sign a job with `SignJob`, and start the copy at the same address. The job then gets a second signature, with no error.

**Cause.** `sqlstore` knows a restore only by the server's timeline, its address and the transaction that wrote one row. A snapshot has all three, and looks like a restart. [The parties witness](../job-witness.md) only the gateways' store.

| A possible mend | Why it is not built |
|---|---|
| The parties witness `sqlstore` too | Marks would need a place in `JobStore`, which programs implement, and in the stream's protocol. It is the right one, unless `SignJob` is retired. |
| Refuse after every restart | Programs would call `AcceptLoss` blindly. |

A gateway's jobs have the witness, and now take approvals, so no program needs `sqlstore`.

**Test**, expected to fail: `TestSignJobSignsNoJobAgainAfterASnapshotIsRestoredInPlace` in `test/interop`.

State: open
