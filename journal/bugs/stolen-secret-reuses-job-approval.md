# A stolen gateway's secret signs an approved job's message again

**Found by** a model's review of 0.8.0. The manual gave it as a limit, and a test demanded the extra signature. In 0.7.0 an approval held for one request ID, as it still does outside a gateway's jobs.

**Cause.** A job's approval covers a hash of its name, and no ID. It gives signatures of that one message only, and [no answer denies them](approval-signs-after-never-signed.md) any more.

**No fix keeps the promises.** The bug has two halves.

*A second signature.* The thief is the coordinator, and gets the shares of each attempt. It can withhold the first signature, and say that a signer has failed. Any four parties must be able to finish the job, so they sign again. That holds for an approval of one request ID too.

*A signature after the cancel.* The manual promises that an approver works offline, that its approval never expires, and that a job ends whatever happens to the parties. Take two runs, in each of which a job is approved on Monday.

1. Nothing is cancelled. On Tuesday the parties restart, and the honest gateway sends the job.
2. The job is cancelled. On Tuesday the hosts restart the parties from Sunday's disks, with no other coordinator in reach, and the thief sends the job.

The thief has the gateway's secret, so it sends the same bytes. The parties have the same disks, and no seat of Monday's. They must sign in the first run, and so do in the second. Asking the store is no help, since the thief speaks for it.

With honest hosts, the parties could refuse the second run. But a thief that has the secret before the cancel signs at once, and keeps the signature, which never expires either. So no worker could rely on that refusal, and `withdrawn` would still be the only true answer.

These were weighed:

| Mend | Why not |
|---|---|
| The parties store each cancelled job, as they do a freeze | It is kept for ever, and lost in that rollback. It also misses a signature that the thief took before the cancel. |
| An expiry | Hosts set the clocks, and the gateway does not know which approvals exist. |
| The approval names the stamp | The thief picks another name under it. |
| One approval for each ID: the gateway refuses with the job's ID, and the worker has that approved | It works. But parties must then refuse every approval of 0.8.0's kind, so each approver and worker in three SDKs changes at once, every job takes two calls, and each replaced ID counts against the limit. A thief's coordinator still gets several signatures under the one ID. |

`SignJob` with `Approve`, and plain request IDs, are that last design, for programs that want it.

**Test**, expected to fail: the end of `TestNoJobThatMayHaveAnApprovalIsCalledNeverSigned` in `test/access`.

State: open
