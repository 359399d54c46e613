# Six commands for each operator

**Stands.** The code is in `internal/ops/cli/admin` (`pin.go`, `copies.go`, `sign.go`, `check.go`, `finish.go`), and `test/guide.sh` runs the guide.

## Problem

A trial as a custodian's engineer found the set-up too long, and it ended before the recommended deployment began: no gateway,
no job store, no balancer. Of an operator's 24 commands, 12 only moved files or set variables.

| Commands | Before | After |
|---|---|---|
| Set-up, each operator | 24 | 6 |
| Set-up, everyone | 196, ending with one shared coordinator | 75, ending with two gateways, PostgreSQL, the balancer and a job |
| Refreshing shares, each operator | 44 | 8 |
| Refreshing shares, everyone | 330, with one coordinator | 67, with two |
| Putting a party under systemd | 5 | none: one script takes the place of the start |
| Files in the shared folder, set-up | 19 | 19, with one more gateway |

A command here is a line, a here-document, or either side of `&&`. The trial counted 316 for the refresh, by a rule that it did not give.
`test/guide.sh` counts the 6 and the 8, so the pages cannot drift from them. Three things flatter the figures a little. The variables that
locate the cluster moved from a command into the first step's table. `oncesig status` is now suggested, not run. And neither count
has the copy from the operator's machine to its host.

## What had to stay

| A person's check | Where it is now |
|---|---|
| The cluster's ID, compared by another path | `party pin --cluster`, and `manifest merge --cluster` for everyone else |
| The client's ID | `policy add-client --id`. It was read off `policy show` after signing; a wrong card is now never signed. |
| A successor's ID and digest | `manifest sign --hand-over-to --digest`, as before |
| The checksum of a client's keys | `succession check --sha256`, over the very bytes that it parses |
| Every operator's check, before anyone retires | Still a step of its own |

No secret enters the shared folder, which the test searches for every kind. The client's secret, tokens and TLS key go only to its own hosts.

## Options

None but the chosen was built.

| Option | Verdict |
|---|---|
| A ceremony server, or one command that waits for the others | Fewest commands, but the ID's comparison would become a prompt to press Enter at, and an admin key could not stay on a machine with no network. |
| `--share DIR`, with commands that search the folder | The folder is hostile and keeps leftovers, so each command would have to choose among drafts and rivals. A glob on the command line is as short, and a bad file is named. |
| Everyone signs one shared file | Already works, and saves seven files, but needs a folder in which anyone may replace anyone's file. Mail does not give that. |
| Existing commands take their inputs and outputs as arguments (chosen) | Whoever needs the manifest merges the signed copies for itself, so the assembler's second round went too. |

Short cuts run the long commands (`command.Run`), so they cannot drift from their checks. 0.7.0's guide, with its three successions and its
forgeries, still passes on this build. The cost is about 650 lines of the product. Side by side on starved cores, once, `make succession` took 500 s
with the new guide and 654 s with the old, though it now starts PostgreSQL and HAProxy too.

## Why a refresh is eight, not six

They are: make secrets, sign, pin, start, check, sign the retirement, finish, and stop the old party. The check and the retirement could be one,
but the check runs on the host and the signature needs the admin key, and four signatures would retire the epoch before the other three
had checked. A retired party stays up on purpose ([signed files](signed-state.md)), so stopping it is its supervisor's job.

`succession finish` is the one new command. The shell block that it replaces was not safe to paste twice: once `next/` had been moved into
place, it would have shredded the *new* secret and admin key. The command destroys only what the retirement shows to be of a retired epoch.

`cp` into the shared folder would also have followed a link that someone had left there, onto the operator's own secret. `--out` and `--card` never replace a file.

## Late backups and exports

The only alarm came when unexported records had filled half their room, which at a light load is months after the timer has died. Nothing noticed
a backup that had stopped.

| Option | Verdict |
|---|---|
| The party exports by itself | It would need write access to storage off the host, and a hung mount would be its problem. |
| Alert on the units' state | It needs node_exporter, misses Kubernetes, and misses a timer that was never enabled. |
| The party reports the age of a file that each export leaves (chosen) | The audit had such a file already. "Never" is a time of 0, so it alerts too. |

The files are read off the scrape's path, or a hung disk would hide its own alarm. Neither alert can tell whether the files left the host.
Kubernetes uses sidecars, since a CronJob can reach neither the party's volume nor its loopback listener.

`systemd-analyze verify` passes every unit, and promtool and a real Prometheus check the alerts. A Kubernetes 1.34 API server accepts the manifests
under the `restricted` standard, and no pod has run.

`test/systemd/vm.sh` failed four times at the second gateway's `doctor`. Three were on a starved host, and we blamed that, but the fourth had five
quiet cores: nine idle nodes filled the emulated machine, and a transaction took 482 ms. Its kernel isolated its page tables, which has the emulator
drop its own at every system call. With `mitigations=off`, and no limit changed, it passed in five minutes. The units needed no change.
