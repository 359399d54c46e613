# Calls that come faster than a coordinator can read them are answered after more than a second

**Found by** a model, tracing `workloads/sites/overload.json`.

**How it shows.** A thousand streams sent 60,000 calls a second, mostly one to a message, to a coordinator that shared one core with its parties. It refused up to 40,000 a second, signed almost none, and was still working off the rest seven seconds after the flood. The host withheld much of that core.

**Cause.** A call must be read to be refused. gRPC holds up to 4 MiB for each stream, and nothing says how long a message has been there. The coordinator's steps also take their turn for the CPU among all those streams' goroutines.

**What was tried.** [Refusing calls with no step](deadline-began-after-the-wait.md) left as many late: 362,000, against 374,000.

**What was not.** The coordinator could end a stream whose input has gone unread for a second, which refuses all its calls for the price of one. Its caller would then dial again, and send them all once more. The SDK avoids the fault by sending batches, with a bound on its calls under way.

**Test.** Expected to fail: `TestCallsThatComeFasterThanTheyCanBeReadAreAnsweredWithinASecond` in `internal/node/apiserver`.

State: open
