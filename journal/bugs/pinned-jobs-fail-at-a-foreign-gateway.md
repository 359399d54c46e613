# With the job space set, one foreign gateway on the list fails every job, though a right one is listed

**Found by** a model tester.

**Steps.** List two gateways, and set the second one's job space. The first has no `[jobs]` yet, as during a roll-out, or has another namespace. Sign three jobs with each client.

**Result.** | The first gateway has | Command (the Go SDK) | TypeScript | Python |
|---|---|---|---|
| no store | `invalid` | `Invalid` | `Invalid` |
| another namespace | signed | `WrongJobSpace` | `WrongJobSpace` |

Every call fails, and the right gateway is never asked. `invalid` with `field: job` is final, and blames a sound job. The first row breaks the SDK's promise. The packages' page promises only that wrong gateways sign nothing, so the second row is weaker.

**Cause.** `jobName` tests for a missing store before it compares `job_space` (internal/node/apiserver/handlers/jobinput.go), and `inSpace` moves on only after `wrong_job_space` (client/gatewayjobs.go). The packages move on only after `Retry`, and change their first gateway only on a success (gateways.ts, _gateways.py).

**Test.** `pinned-jobs-fail-at-a-foreign-gateway.mjs`, for `test/open/run`.

State: open
