# A job could be `never_signed` though the parties had a signature that no caller was given

**Found by** a model's reading of [its own design](../job-outcomes.md).

A gateway stored a job's ID, and sent the spend beside the poll that would witness that commit. The spend got through, the poll was lost with the gateway, and the store lost the commit. A cancel then found no job. With two copies it took no crash: a gateway at one could sign a job that the other had just called `never_signed`. A model tester showed that on real processes, as `second-primary-signs-never-signed-job`.

**Cause.** Nothing ordered the poll before the spend.

**Fix.** A gateway settles an ID's commit before it sends that ID, as it does before an answer, and as `sqlstore` does. Two settled commits are in one history, so the cancel finds the ID, or the signer finds the cancel.

| Weighed | Why not |
|---|---|
| Say `withdrawn` where it cannot be known | It never can. A store that has lost an unwitnessed commit looks like a sound one, so no cancel would say `never_signed` again. |
| The mark inside the spend | It costs no trip, but mends only the first case. In the second, the cancel is over before the spend comes. Signers would have to know which marks are cancels', through every mark that later implies one. |
| The poll, but no wait for a transaction to find its marks | The same second case. |
| Before it says `never_signed`, a cancel outwaits every gateway's last poll | A timer would decide an outcome, and a paused gateway outlasts it. The first case stays. |
| Hold back only the vote, while the shares are made | The signers keep their shares, from which any retry rebuilds the signature. |

**Cost.** One more trip to the fourth party, and at a gateway with few jobs, one to the store. The poll was already sent. `scripts/bench-jobs.sh workloads/peak.json --keys 1000 --connections 1 --seconds 8 --scale 0.01` is 300 jobs a second through seven gateways. It ran twice, in turns with `e1e0f713`, on three threads of a busy machine and with all files in RAM.

| | Before | Now |
|---|---|---|
| Median, ms | 124, 112 | 160, 145 |
| p99, ms | 487, 287 | 406, 348 |
| Nodes' CPU for a job, µs | 4,210, 3,963 | 4,305, 4,453 |
| PostgreSQL's | 1,663, 1,414 | 1,829, 1,596 |

Nothing was run at the peak or across sites. By count, a job there takes 20 to 70 ms longer, so with three machines down [even the large site's are late](distant-jobs-are-late.md).

**Tests.** `TestAJobWhoseOnlyCommitWasLostUnwitnessedIsNotCalledNeverSigned` and `TestNoCopyOfAStoreSendsAJobThatAnotherHasCalledNeverSigned` in `internal/node/jobs`. `TestAFailoverToDistantPartiesIsNoOverload` now has its parties 20 ms nearer, which is the most that its model gives the new poll.

State: fixed
