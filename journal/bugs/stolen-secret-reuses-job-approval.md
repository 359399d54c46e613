# A stolen gateway's secret signs an approved job's message again

**Found by** a helper's review of 0.8.0. The manual gave it as a limit, and a test demanded the extra signature. In 0.7.0 an approval held for one request ID, as it still does outside a gateway's jobs.

**Cause.** A job's approval covers a hash of its name, and no ID. It gives signatures of that one message only, and [no answer denies them](approval-signs-after-never-signed.md) any more.

**No fix keeps such approvals.** One is made offline, and never expires. All seven hosts may put their disks back to before a cancel, and a thief has its own coordinator. The parties are then in the very state in which the honest job must be signed. Only seats outlast no rollback, so an approval that can die must name a stamp. These were reasoned through, and not built:

| Mend | Why not |
|---|---|
| The parties store each cancelled job, as they do a freeze | It is kept for ever, and lost in that rollback. It also misses a signature that the thief took before the cancel. |
| An expiry | Hosts set the clocks, and the gateway does not know which approvals exist. |
| The approval names the stamp | The thief picks another name under it. |
| One approval for each ID: the gateway refuses with the job's ID, and the worker has that approved | It works. But parties must then refuse every approval of 0.8.0's kind, so each approver and worker in three SDKs changes at once, every job takes two calls, and each replaced ID counts against the limit. A thief's coordinator still gets several signatures under the one ID. |

`SignJob` with `Approve`, and plain request IDs, are that last design, for programs that want it.

**Test**, expected to fail: the end of `TestNoJobThatMayHaveAnApprovalIsCalledNeverSigned` in `test/access`.

State: open
