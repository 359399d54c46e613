# An approval covers a job, by a mark in its request IDs

**Stands.** The code is in `internal/trust/approval/job.go`. It extends [the second approver](second-approver.md). Such a job's cancel [now says `withdrawn`](bugs/approval-signs-after-never-signed.md).

## The problem

An approval covered one request ID. A gateway takes IDs for a job as it needs them, so a job could carry none, and the packages sign only jobs.
A model tester who built a payout service had to choose between one signature for each payout and a limit that a stolen token cannot pass.

## Options

Only the chosen ones were built.

| Question | Chosen | Rivals, and why they lost |
|---|---|---|
| How a party learns the job | The ID's name ends in a hash of the job's | A field in spends and questions would change the wire, the journal and the results, for 16 bytes that a name has room for. |
| Whether the approval names the job at all | It does | One of the message alone needs no mark. But a token could then sign that message again under any name, and after a cancel. |
| Who asks the approver | The worker, once | The gateway, for each ID, as `SignJob` does. That puts a call to the user's server inside the gateway's second, and each new ID would count against the limit. |
| Which IDs have a mark | Those taken for a call that has an approval | All of them. That costs every job a hash and 33 bytes in the store and at seven parties, and shows the parties which guessable names exist. Jobs that 0.7.0 began would need the detour all the same: an unmarked ID is cancelled and replaced, as one in doubt is. |
| A succession | One part for each epoch that may sign | The worker cannot know which epoch the gateway's stamp is of, nor the stored ID's. Tags that last across epochs would need keys that do. |
| Storing the approval with the job | No | Nobody finishes a job unasked, and whoever asks brings one. A stored one would be stale after a succession. |
| An expiry | None | No safety rule reads a clock. A thief who hoards approvals could as well hoard the signatures. |

## What a reused approval gets

| The thief has | Gets | Does not get |
|---|---|---|
| A token | That job's one signature, in each namespace that it has a token for; another once the job is pruned | Another name, key, path or message; a signature after a cancel |
| The gateway's secret | Any number of signatures of that message by that key, under IDs that it marks itself, in the epochs that the approver knew, even after a cancel | Another key, path, message or client; anything once the key is frozen or the client revoked |

The parties remember no job, so they cannot count a job's signatures. They never could count a message's: a thief's coordinator got several under one ID. So a limit rests, as before, on a chain that runs a message once.
What is new is that a cancel no longer kills an approval. An approver was already forbidden to give anything back.

The first draft let a token send a marked ID as `request_id`, and so get round the job store. A gateway now refuses that. It must be the gateway, since the parties see the same request either way.

A thief with a token can still bind a name to another message, or cancel a job. Both only deny service.

## Tests

`test/access/jobthief_test.go` has both thieves try seven frauds, twice each, before and after a restart of every node and a succession, and on secp256k1. No party may release a share. `test/mutants/approver.toml` has eight more breaks.

`oncesig-harness run workloads/ci.json --approver --gateway file` passed every check once, through that workload's kills, rollbacks and fork.

## What it costs

A job with no approval pays a comparison at the gateway, and one at each signer. One with an approval adds 156 characters to its JSON, a hash of its name at the gateway, 33 bytes to its ID, and one hash at each signer beyond [what an approval cost before](second-approver.md#the-cost-at-peak-is-under-2). `scripts/bench-jobs.sh workloads/peak.json --connections 1 --approver` measures it.

We ran that for 15 s, with 20,000 keys and pools of a million, on 32 AMD EPYC cores at `a0e61d61`: four runs without `--approver` and four with it, in turns. All passed at 30,000 jobs a second.

| | Without | Every job approved | Medians differ by |
|---|---|---|---|
| The nodes' CPU for a job, µs | 420, 402, 377, 365 | 410, 403, 404, 400 | +3.6% |
| In V | 4.89, 4.59, 4.49, 4.60 | 4.90, 4.67, 4.77, 4.74 | +3.5% |
| PostgreSQL's log for a job, bytes | 1,246 to 1,270 | 1,335 | +5% |
| Seconds that the cores waited for their host | 41, 10, 0.6, 0.6 | 22, 1.8, 6.9, 4.4 | |

**The aim was under 3%, and this does not show it.** The runs without an approver differ by more than that among themselves, but three of four pairs in V lean the same way, and the fourth is level. We had expected about 1%, from the hashes alone. No profile was taken. Suspects are the approver's own tags, which the harness makes on the same cores; the longer ID, which every party hashes and stores; and the JSON. A mark of 22 base64 characters in place of the ID's random part would leave the ID no longer than it was.

[Three later pairs](stages.md#the-features-alone) gave +5.3% in µs and +4.9% in V, with every approved run above every other. Each approved run came last in its round. The parties' CPU rose as much as the gateways', by far more than the hashes explain. The cause is still untraced.
