# Each of the balancer's backends checks what its calls need

**Stands.** It overrules the choice in [one fix](bugs/balancer-sends-batches-to-gateway-without-store.md) not to give jobs a backend.

## The problem

Three open bugs had one cause: the checks did not see why a gateway would fail a call. One that had lost its store [held jobs](bugs/balancer-waits-at-gateway-with-silent-store.md) and
[failed batches](bugs/one-odd-row-keeps-batch-at-storeless-gateway.md), and the fallback sent calls to [one that was revoked](bugs/balancer-falls-back-to-revoked-gateway.md).

## The options

These were argued. Only the last was built.

| Option | Why not |
|---|---|
| `/readyz` fails with the store | Kubernetes would drop every gateway when the database stops, though request IDs need none. |
| Two backends, of which `quick` sees the store | When the database stops, all request IDs would move to new connections, and a step in handshakes makes [seconds of calls late](balancer.md#the-collapse-was-the-configurations). |
| A 503 for more kinds of batch | It hides the other rows' answers, and a silent store still holds a job for a second. |
| Send a call again after 403 | Every true denial costs three calls, a batch's status is 200, and the last try may still be at the revoked gateway. |
| `/healthz` fails when revoked | A supervisor would restart the gateway for ever. |
| **`/readyz?jobs` for a third backend, and `/healthz?listed` for the fallback** | Chosen. It costs ten more checks a second at each gateway, and a second set of connections where callers send both jobs and request IDs. |

With no gateway in `jobs`, they go to `running`. So callers get a gateway's own reason, and jobs that pile up take none of the connections in `quick`.

## What is left

- A store counts as failing after three seconds, and a revocation is seen within two. Calls before that can be late or denied.
- A gateway with several clients stays in while the parties accept any of them.
- If the parties refuse every gateway's clients, callers get `retry` from the balancer, and not `denied`.

## Which calls may be sent again

HAProxy resends the same bytes, so a gateway cannot tell a repeat. It could refuse unnamed rows in any call that the balancer marks, but a mixed batch would then fail. HAProxy's `json_query` cannot ask about every row.
So patterns decide, and where a brace or an escape misleads them, the call is sent once. They use no feature of PCRE, which some builds lack.

## What went wrong on the way

- The checks that use no TLS took a query for part of the path, and refused it. Tests with stand-in gateways all passed. So 0.7.0's gateways fail the new checks, and must be upgraded first.
- HAProxy spreads its first checks over a second, in which a revoked gateway counts as sound. `max-spread-checks` ends that.
- Two of its threads can both take a gateway's last free connection. `TestARequestIDPassesTheJobsThatWaitForAConnection` met that in 5 of 120 runs on 2.6.12, so it now fills the connections one at a time.
  It runs in `running`, the only backend that jobs and request IDs still share.
