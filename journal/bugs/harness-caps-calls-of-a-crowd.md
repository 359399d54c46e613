# 10,000 JSON or gRPC callers seemed to collapse a busy coordinator, and the harness was to blame

**Found by** [runs of `crowd`](../runs/one-machine-runs.md#many-connections) on a busy machine.

**How it showed.** Half of the attempts had no answer within a second, and 72,085 and 81,639 requests were never signed. Streams passed on the same machine, with a p99 of 56 ms.

**Cause.** The harness let all sessions together have 1,024 single calls under way at a coordinator, and counted the wait for that as latency. At 30,000 a second its queue therefore grew for ever once a call took 35 ms, and past 32,768 it dropped requests that no coordinator had seen.

**Fix.** Each session adds room for one call, so calls may take over 350 ms before the bound matters.

We ran it at a thirtieth: 333 gRPC connections, 1,000 calls a second, a bound of 34, and 20 ms more for each sync. With the old bound 1.4% were in time and 3,227 were never signed. With the new, all were in time. The full size was not run again.

A JSON session still makes a TLS handshake for each call that overlaps its last, and keeps no second connection. On starved cores that adds to a delay, and the coordinator then sheds calls with `retry`.

**Test.** `TestEverySessionCanHaveACallUnderWay` in `internal/testing/harness/load`.

State: fixed
