# Calls that came faster than a coordinator could read them were answered after more than a second

**Found by** a model, tracing `workloads/sites/overload.json`.

**How it shows.** A thousand streams sent 60,000 calls a second, mostly one to a message, to a coordinator that shared one core with its parties. It refused up to 40,000 a second, signed almost none, and was still working off the rest seven seconds after the flood. The host withheld much of that core.

**Cause.** A call must be read to be refused. gRPC holds up to 4 MiB for each stream, and nothing says how long a message has been there. The coordinator's steps also take their turn for the CPU among all those streams' goroutines.

**What was tried.** [Refusing calls with no step](deadline-began-after-the-wait.md) left as many late: 362,000, against 374,000.

**Fix.** A stream's step took one batch, and the step cost more than the batch. It now takes up to 64, so a stream that is behind costs less for each call. A batch that has been left unread for 200 ms is refused without being parsed.

**What is left.** Each socket must still be read and written. Ten thousand sessions that each send five calls a second have nothing to gather, and a refusal then costs a coordinator about 1 V. One that lacks the cores for that signs little until the flood ends. The thousand streams above were not run again.

**Test.** `TestCallsThatComeFasterThanTheyCanBeReadAreAnsweredWithinASecond` in `internal/node/apiserver`.

State: fixed
