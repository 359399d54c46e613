# Packages for TypeScript and Python

**Stands.** The code is in `packages/`.

## The problem

Only Go had an SDK. The TypeScript example needed 180 lines to sign one job safely: it made and stored IDs, hedged between coordinators, and got past doubt. Every user would have copied that, and changed it. With jobs at the gateway, a client has three things left to do: move between gateways, keep to one job store, and verify.

## Choices

| Choice | Rival | Why |
|---|---|---|
| Jobs only | Request IDs too | Argued: the IDs' logic would then exist in three languages. |
| Every job carries the store's `job_space`, and the gateway checks it | The client asks each gateway once | Argued: behind a balancer, or after a restart, a URL is not one gateway. |
| A client with no `job_space` sends `none` | It leaves the field out | A hedge could then reach two stores. No gateway takes `none`, and its refusal names the real cause. |
| The client derives a child's key itself | It verifies under the reply's `derived_key` | A gateway could then pass off any key's signature. It costs about 0.7 ms a signature in TypeScript, and 0.2 in Python. |
| A name that is `undefined` or `None` is sent as empty | It is left out, as JSON does by itself | A gateway signs a request with no name under an ID of its own, so each hedge would be a new signature. |
| Python uses urllib3 | httpx | We began with httpx, for its types. Debian's build leaves Nagle's algorithm on and writes head and body apart, so a call took 51 ms. It now takes 5. Only timing it showed this. |
| Python starts a daemon thread for each try | An executor | Its threads are joined at exit, so a frozen gateway would hold up a finished script. |

## What a model tester found

One message of over 256 KB made every later job of its batch `Invalid`, and a `DataView` was signed as the empty message. Both are fixed.

The third finding stands. A worker listed two gateways with different namespaces, and the right one was paused at its first call. It learnt the wrong `job_space`, and signed again. To that worker this looks just like two sound gateways of which one is down. Waiting for a majority of the list would close it, but then no worker with two gateways could start while either is down. So the manual tells users to set `job_space`.

## Figures

One caller, against `oncesig dev` with its embedded store on a real disk, all on eight cores of a Xeon. They are of one run of `bench/packages`, with 300 single calls in each row.

| Message | TypeScript: p50, p99 in ms | Jobs a second in a batch | Python: p50, p99 | Jobs a second |
|---|---|---|---|---|
| 32 bytes | 5.4, 8.3 | 3,475 | 5.1, 16.6 | 5,485 |
| 1 KiB | 6.2, 17.4 | 2,370 | 5.3, 8.9 | 3,227 |
| 64 KiB | 10.5, 23.1 | 92 | 10.1, 18.3 | 93 |
| 32 bytes, derived key | 6.6, 17.4 | 1,056 | 6.9, 16.7 | 2,648 |

An earlier run of the same TypeScript was about a quarter slower. A batch goes one call at a time, and only three messages of 64 KiB fit a call in hex, so batching those gains nothing. A caller that needs more runs several batches at once.

## What was kept

The Solana worker with a second approver still uses request IDs, since an approval covers one ID. `direct.ts` shows a call with no gateway.

## How it is tested

Each package has tests against stand-ins for gateways. Eight faults were planted by hand in each, such as no verifying, no hedge and no back-off, and all sixteen failed a test. `test/interop` installs both from their built files and makes every call on a real cluster. `TestRacingWorkersEndEachJobOnce` races them and curl, while everything is killed in turn.
