# The example workers gave two jobs one request ID

**Found by** a model tester (clients).

The ID's name was the job file's, so `alice/payout` and `bob/payout` shared an ID under one stamp, and the second got `id_conflict` for good.

**Fix.** All three workers use a random name. The ID is stored with the job anyway.

**Test.** `TestAReplacedWorkerGetsTheSameSignature` in `test/interop`.

State: fixed
