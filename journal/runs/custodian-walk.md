# A custodian's walk through the manual

A language model that wrote none of the product did this once, at commit 1262a50c. It is not an outside review. Until the walk had ended it read only the README, `docs/`, what they link to, and `--help`.

The cluster ran in one network namespace: seven operators in folders of their own under one OS user, two gateways, PostgreSQL 15 with TLS and passwords, HAProxy 2.6, and the approver, worker and LiteSVM of `examples/solana`. The pool was 100,000, and `KEEP` five seconds. Systemd, Kubernetes and the dashboard were not tried. The wheel was built with Debian's `python3-build`, and used Debian's PyNaCl.

## Commands

These are the commands that the task needs, without wrong tries or the setting of variables. A pipeline counts as one.

| Task | Each operator | The others | In all |
|---|---|---|---|
| From nothing to a job through the balancer | 6 | assembler 2, client 13, each gateway 6, balancer 4 | 73 |
| An approver | 2 | 5, with its settings and start | 19 |
| Build the worker, make a parent, and pay | | 5, and 2 for each payout | 7 |
| An owner who can freeze | 1 | 2 | 9 |
| Freeze a customer, with a reason | | 1 | 1 |
| Find why a call was slow | | none if the reply is at hand, or 1 `grep` | 1 |
| A read-only token | | 1, and 2 for each gateway | 5 |
| List a customer's signatures | | 1 | 1 |
| Check that list | 1 | 4 | 11 |
| Refresh the shares | 8 | assembler 2, gateways 6, client 4, approver 1 | 69 |

The packages' approver also needs `manifest verify --json` and a restart after a refresh.

## What held

- Every command of the set-up and the succession worked as printed, but for the first row below.
- Two payouts went through, and the third was over the limit. The token alone was denied, before and after the refresh.
- The freeze and its reason outlasted the refresh. Both packages froze, with an owner's token.
- A lock on the job store showed as `bind;dur=566.7`, in the reply and in the log, with the caller's `traceparent`.
- The gateways' list and the parties' records agreed on all 18 signatures, across both epochs.
- Names, paths, labels and reasons with quotes, SQL, `%s`, a backslash, emoji, U+202E or U+2028 stayed text, where each was tried. Every node's log stayed JSON, and the CSV guarded a leading `=`. Line ends in them were refused by name. A secret, a token file, a gateway's table, a list of keys and one of labels worked with CRLF.

## What stopped or misled it

| What | Done |
|---|---|
| A `PGPASSWORD` that was exported for step 7's `psql` overrode `pgpass`, so `jobs init` failed | The page says so |
| No page said how to get `oncesig` on the path, or led from the first job to an approver, an owner and an auditor | Added |
| HAProxy raised an `ALERT` at its start, with a limit of 20,000 descriptors | The step names the limit |
| The approver's two commands named a group that the set-up does not make, and installed nothing | Rewritten |
| Nothing checked the approver's card, though it passes through a folder that nobody need trust. Whoever swapped it would be the approver. | `require-approver --id`, and later `--approver-id` for the commands that take `--approver`. Both are optional, as 0.7.0's commands need. |
| The payout example was described only for `oncesig dev`. On the real cluster the worker waited 30 s before it named the certificate. | Its README says what differs |
| The packages' `Approver` takes the files' text, and `approve` ignores `ONCESIG_MANIFEST` | The page says so |
| **The succession's steps never mentioned the approver, so every payout was denied after step 5** | Added to that step |
| **The auditor's recipe printed no difference, and succeeded, when both of its commands had failed.** Its test had added `pipefail`. | The recipe stops |
| **`audit verify` called the old epoch's exports bad** | [Fixed](../bugs/audit-accuses-old-epoch.md) |
| After the refresh, the recipe failed until given `--without-cell 0` | The page says so |
| `keys frozen --keys` showed nothing for a parent with a frozen path, and the example's thaw left that frozen | The page says so. No call lists frozen paths. |
| With four parties paused, `oncesig sign` took 446 ms, and the metrics and log showed nothing slow. It asks for the key first, and calls about keys were not timed there. | [They now are](../stages.md) |
| Over JSON the same pause showed as `ask;dur=355.1`, with no `slowest_party` | The runbook says where to look |
| `audit find` printed up to 21 lines for one uncovered time, and shows an address in hex even if given Solana's | Left |
| Both packages call themselves 0.6.0 | They say 0.8.0 |

## What was asked for, and what shows it

Another model went through the custodian's list. It had written only the timing of calls about keys, `--approver-id`, and the last changes to the drill under systemd. It ran the named tests at `b56d05d8`, and they passed again in the gate of `26e121f4`. "By hand" means against `oncesig dev`.

| Item | Evidence | Result |
|---|---|---|
| An approval covers a job, the packages make them, and the Solana example uses them | `TestTheSolanaExamplePaysEachJobOnceWithinItsLimits`, `TestBothPackagesInstallAndGiveTheSameSignatures` | Met |
| The latency metric includes the job store | With slow commits, callers waited 204 ms, and the histogram said 204 | Met |
| Every call is timed, with a histogram for each stage | `TestPrometheusScrapesAndAlerts` | Met for signing. Calls about keys have one for each method, and no stages. |
| Each reply has `Server-Timing`, and slow calls are logged | By hand, and `TestASlowOrLostJobStoreRaisesAnAlert` | **Partly.** Unary gRPC has it only if slow or traced, and a stream never. The walk's slow `ask` named no party. |
| `status` says when jobs fail, and the balancer has a log | That test, and `TestTheBalancerLogsFailuresAndNoToken` | Met. HAProxy starts quietly only with the guide's limit on descriptors. |
| A real Prometheus, and a real Grafana if one can be had | Prometheus runs the alerts and every panel's query | Met, but **nobody has seen the dashboard drawn.** Neither Debian 12 nor our mirror of conda-forge has Grafana. |
| One call lists a customer's jobs, and an auditor can check it | By hand, and `TestAnAuditorChecksAGatewaysListAsTheManualSays` | Met. A parent's children are listed one at a time. |
| Whole freezes | The walk, and by hand with a reason | Met. No call lists frozen paths. |
| Making keys fails at once with a party down | By hand: 12 ms over JSON, with the party and the way round. The packages' test has it too. | Met. The command retries for its 2 s. |
| The guide ends in a job, in six commands an operator | `make succession` counts them | Met. **A refresh takes eight,** and 69 in all for 316. |
| Backups and exports are scheduled, with alerts | [`test/systemd/vm.sh`](../six-commands.md) passed twice, and in the second both timers fired. The alerts are in Prometheus's test. | Met for systemd, outside the gate. **No Kubernetes pod has run.** |
| The manual says what to store | `docs/use/signing.md` | Met |
| A non-author follows only the manual | The walk above | Met, once, by a model. It was not repeated after its fixes. |
| Neither a stolen token nor a stolen secret passes the limit, through retries, restarts and a succession | `TestNeitherATokenNorASecretGetsMoreThanTheApprovedJobs`, and [7,284 frauds under faults](approvals-tested.md) | Met. The secret can sign an approved message again, even after a cancel, so the limit rests on a chain that runs it once. |
| The gate runs the guide, and five chains verify | `make succession`, `TestOutsideClients` | Met |
| A listing's time does not grow | `TestAPageReadsLittleMoreThanItsOwnJobs`, and [1 to 2 ms](../listing-jobs.md#a-pages-time) at 20,000 jobs and at two million | Met |
| The features add under 3% to the CPU at the peak | [Three runs in turns](../stages.md#the-features-alone) | Met for timing, and for jobs' nodes (1.9%). **Missed with their database (4.9%), and with every job approved (5.3% more at the nodes, 9.7% in all).** |
