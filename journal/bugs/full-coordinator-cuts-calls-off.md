# A full coordinator closed gRPC connections without a word, and so cut calls off

**Found by** [a run of `crowd`](../runs/one-machine-runs.md#many-connections) with 10,000 gRPC connections and 512 MiB.

**How it showed.** 8,821 of 204,178 attempts got no answer, many of them in the load's first millisecond.

**Cause.** No call hung. The coordinator had room for 3,600 connections, and closed others to let newcomers in. It just closed their sockets, so a call that crossed that could not be told from one that had been taken. The harness does not watch an idle gRPC connection, so the next call on each of them counted as unanswered. A connection's second of grace also ran while it waited for its handshake, so it could be closed between that and its first answer.

**A wrong guess.** We suspected the yield that a handshake makes while it holds its turn. It took under a millisecond on starved cores, and a build without it did no better.

**Fix.** An HTTP/2 connection that must make way gets `GOAWAY`, with the last call that was taken and a text that begins with `retry`. No later call is served, and gRPC's clients send those again by themselves. The harness counts them as refused, and no longer calls an attempt late if the run ends before its time is up. The grace begins again with the handshake. HTTP/1.1 has no such notice, so its clients must expect an idle connection to be closed, as ever.

With 1,600 connections, room for 875, and 800 calls a second on four cores, the same harness counted 1,194 unanswered calls of the old coordinator and none of the new. The full size was not run again.

**Tests.** `TestAGRPCConnectionThatMakesWayIsToldWhichCallsWereNotTaken` and `TestAConnectionThatHasJustShakenHandsIsTheLastToMakeWay` in `internal/node/apiserver`.

State: fixed
