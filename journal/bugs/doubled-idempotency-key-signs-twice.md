# An `Idempotency-Key` that was sent twice on one line was another job

**Found by** a model tester.

Node's `fetch` joins a repeated header as `K, K`, as HTTP lets any hop do. That was signed beside `K`. Of two lines that differed, the first was silently taken.

Lines that differ are now joined in the same way, and a value with a comma is refused unless it is quoted. Taking `K, K` for `K` was the other choice, but a job that 0.7.0 signed under the name `K, K` would then be signed again.

Test: `TestARepeatedIdempotencyKeyGetsNoSecondSignature` in `internal/node/apiserver`.

State: fixed
