# A job's approval signed without limit after `never_signed`

**Found by** a model's review of 0.8.0, and shown by a model tester on real processes. With a gateway's secret, a cancelled job's approval gave three signatures.

**Harm.** `never_signed` tells a worker that it may pay again without a look at the chain. The Solana example does so, and a thief's copy of the first transaction would then be paid as well.

**Cause.** A job's approval names no request ID. A cancel speaks only for the IDs in the store, and a thief makes its own, before the cancel or after.

**Fix.** The parties' word on a key now says whether any policy names an approver for that client and group. If one party says so, the gateway stores `withdrawn`, also when a call to sign finishes another's cancel. The signing itself [remains](stolen-secret-reuses-job-approval.md). Outcomes that are stored do not change.

**Tests.** `TestAJobThatMayHaveAnApprovalIsOnlyWithdrawn` in `internal/node/jobs`, and `TestNoJobThatMayHaveAnApprovalIsCalledNeverSigned` in `test/access`. The tester's script stops at any outcome but `never_signed`, so it has [a patch](../cases/approval-signs-after-never-signed.patch).

**Cost.** Such a worker must always read the chain before it pays again. One lying party, or one operator's policy, can turn `never_signed` into `withdrawn`.

State: fixed
