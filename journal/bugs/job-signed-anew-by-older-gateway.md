# A 0.5.0 gateway signed the Go SDK's jobs anew at every try

**Found by** a model tester.

In the changelog's order of upgrade, three tries of one job got three signatures, and another message was signed under its name.

**Cause.** Over gRPC a gateway dropped the fields that it did not know, and signed under an ID of its own. The SDK did not look for the job in the reply.

**Fix.** The SDK sends each job with an `Idempotency-Key` that has no stamp. A gateway that reads the job ignores it, and 0.4.0 and 0.5.0 refuse it. That refusal names no job, so the SDK goes on to the next gateway. A method of its own would have shut out 0.6.0's gateways. Asking each connection first would not hold behind a balancer.

A coordinator now refuses an unknown field in every gRPC call but a stream, whose greeting lists its features. Besides `job` and `job_space`, only one field has been added to an existing request since 0.4.0. That is the vouchers' challenge, without which they do not verify.

**Cost.** One header for each call.

**Test.** `TestEveryClientTakesOnlyItsOwnAnswers` in `test/interop`, and `TestNoFieldOfALaterReleaseIsDropped` in `node/apiserver`.

State: fixed
