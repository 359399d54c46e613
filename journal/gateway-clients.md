# A rate limit for each client, and clients without a restart

**Stands.** The code is in `internal/node/apiserver/admission`.

## The problem

A gateway shared its memory and queues fairly, but nothing capped a tenant that stayed within them, and no metric said who used what. Adding a tenant restarted the gateway for all the others.

## What we chose

| Choice | Rival | Why |
|---|---|---|
| A batch is taken whole, and the client goes into debt | A token bucket that takes the rows that fit, as `x/time/rate` would | Argued: a Vault client sends the whole batch again, and the same first rows would use the tokens for ever. That library cannot take more than its burst at once. |
| The charge comes first in each call | Once, where calls reach the coordinator | Labels are looked up before that, so a flood of unknown labels would still have reached the parties |
| A hand-over is never refused | Count all that a stream sends | It stores a signature that was taken (rule 30) |
| `retry` with status 429 | 503, as for any other `retry` | Argued: a balancer that counts 503s would take the gateway away from every tenant |
| A configuration in which anything else has changed is not taken at all | Take its clients, and warn of the rest | A new namespace may be meant for a new job store, and jobs would be signed in both |

The limit is for each gateway, and only for callers with tokens. A limit for the whole cluster would need the parties to count.

## A flood

One tenant sent 10,000 JSON calls a second against a limit of 1,000, for 10 s, and got the 11,000 signatures that were due. Another sent 1,000 a second to the same gateway. The cluster and both callers shared eight cores of a busy Xeon.

    go test ./test/access -v -run TenantsFlood -flood-limit 1000

In ten of eleven runs all the other tenant's calls were in time, with a p99 of 41 to 115 ms. **The first run missed,** with 98.8% in time and a p99 of 254 ms.

We guessed at the disk, which other work shared, and so took the last eight runs in turns on it and in RAM. They did not differ, and the miss did not come back, so its cause is not known. The drill's pool has only 4,000 nonces, and we have not tried a larger one.
