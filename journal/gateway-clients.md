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
