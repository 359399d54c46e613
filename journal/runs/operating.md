# Operating it: what running the manual found

Every part below had tests and documentation, and passed both. Each fault appeared only when someone did the job from
start to end with nothing but the manual.

## The units under systemd

`systemd-analyze` had no complaint, and scored both units 1.5. Booted in Debian 12 under qemu (`test/systemd/vm.sh`), they
started and signed at once, so the guess that the sandbox settings would break Go's runtime was wrong. What broke was
around them:

| Fault | Cause | Cure |
|---|---|---|
| The operator could no longer install a policy or drain | The guide gave all of `/etc/oncesig` to the service's user | Only the secret changes owner |
| A coordinator on a party's host read its secret, its disk and `/proc/PID/mem` | One user for both units | `InaccessiblePaths` on the coordinator, `PrivateUsers` on the party |
| After `backup restore` as root, the party could not write its keys | `StateDirectory` mends owners only if the top directory has the wrong one | Restore refuses, and `doctor` finds such files |

A user of its own for the coordinator would be simpler and stronger. It was passed over because anyone who followed the
guide has files owned by `oncesig`, and the new unit would not start on them. The price: the paths are hidden when the
coordinator starts, so it must restart if a party arrives later. It [has its own now](../bugs/coordinator-shares-partys-user.md).

## Status needed a secret that no operator had

The restart procedure begins with `status --safe-to-restart`, which demanded a token or a client's secret. The guide gives
an operator neither, and its test never ran `status`. A coordinator shows its status to any client, listed or not, so the
command now makes a throwaway secret. An unauthenticated path on the server would have done the same with a change of API.

## Input that was misread

Some 350 respellings of the files that people handle gave no crash, and no misread of a signed file. The misreads were in
what is typed:

| Typed | Was taken as | Now |
|---|---|---|
| A request ID with a space after it | Another ID, with a second signature | The CLI refuses it |
| `memory = 512`, `journal_quota = 1.5` | 512 bytes, 1 byte | Refused |
| `"1,5 GiB"` | 15 GiB | Refused |
| A code fence or no-break space in a labels file | A label, and so a key for ever | Refused |
| `backup exprot DIR` | A call for help, with status 0 | Status 1 |

Trimming the ID was the obvious cure, but a name may end in a space, and trimming such an ID also gives a second
signature. The API still takes those names, since callers may have stored them; the guide warns of padded columns.

## Slow commands

On eight shared cores, every command on keys and backups was linear from 60,000 to 600,000 keys. Three others were not good enough:

| Command | Before | After | Change |
|---|---|---|---|
| Listing 3,000 clients in a policy | 65 s | 0.18 s | `add-clients`; a command for each rereads the whole policy |
| `audit export --after` a million shares | 4.9 s | 0.28 s | Check the signature, and parse only the first and last lines |
| `audit verify` of a million signatures | 23 s of CPU | 14 s | A quick path for request lines |

A faster JSON library was not tried: the verifier reads hostile files, and the quick path is 40 lines that a fuzzer holds
to `encoding/json`.

## Upgrading across a wire version

Two versions that cannot talk split seven parties into four and three, and the four sign. Moving one party across turns
the majority, so the only pause is that party's restart: 114 to 207 ms in eight runs from bb60105, each with one request
that needed a new ID. The fourth party also carries the results signed since the split. Speaking both versions would
remove the pause, at the cost of two forms of the spend in the one function that reaches a nonce.

## The restart drill

At 10,000 requests a second on eight cores, a drained restart of all seven failed none of 156,513, with a p99 of 40 ms.
At 30,000 it failed in eight runs out of nine there, while other work took up to four of those cores. No reserve was burned
even then. The ninth, at e1efcbd, was the only one started on idle cores: it failed none of 559,547, with a p99 of 145 ms,
and used 5.9 cores. Other changes had landed by then too, so starvation is the likely cause and not a proven one.

Two guesses at another cause came to little. A profile showed 30% of the client's CPU in `runtime.adjustsudogs`, which in
Go 1.26 is quadratic in the goroutines that wait for one mutex. Taking the drill's own mutex and shared context away cut
that to 3%, and the run still failed. The rest wait for the SDK's lock on a link. A version that reads a link's health
without the lock made no difference that showed through the noise in two pairs of runs, and was dropped.

The first small form sent 300 a second whatever the answers. That overloaded nodes built with the race detector, and 7 of
10,493 requests ended in `outcome_unknown`. So a drain keeps its promise only on a cluster that is keeping up.

## Making keys held up signing

On separate machines, each coordinator logged steps of 230 to 280 ms while 60,000 keys were made. We guessed at the desk's own work, which turned out to be slight. The time was in `Send`: for a run of
1,000 keys, one step encoded six dealings for each of seven parties, 17 MB, into buffers that grew as it went. Timing every message in the step showed it, with the whole cluster on four cores:

| A coordinator's steps while 60,000 keys are made | Steps over 3 ms | Most CPU in one | Most page faults in one |
|---|---|---|---|
| Encoded in the step | 58 | 74 ms | 30,573 |
| Encoded by the connection's goroutine, in its turn (chosen) | 6 | 4 ms | 78 |

Sending to one party in each step would have left 2.5 MB in each, and was not built. No step of a party took over 3 ms of CPU, before or after.

## The export units and the later epochs' units

These were added later, and `test/systemd/vm.sh` did not run them. It now does. They worked, with one fault: a coordinator on a party's host shares its user, and could read the audit exports.
Its unit now hides that directory. Only a path that exists can be hidden, so the party's unit makes the directory before the coordinator starts.

## Upgrading under load

`test/upgrade` starts a recorded cluster with the release that made it, and takes the changelog's steps under load. Each row is one run, with everything on six cores and the new SDK. Afterwards every key, label, child,
stored signature, backup and export opened, and at least 100,000 of the load's own requests got their signatures again. Every failure was `outcome_unknown`.

| Made and run by | Steps | A second | Requests | Failed | Worst 10 s within 250 ms |
|---|---|---|---|---|---|
| 1aa62fc | Two halves | 10,000 | 202,802 | 169 | 98.95% |
| f6f2fef, revised | Two halves | 10,000 | 271,446 | 227 | 99.37% |
| f6f2fef, revised | Two halves | 20,000 | 670,275 | 628 | 98.66% |
| f6f2fef, handed over | Two halves | 15,000 | 422,397 | 367 | 96.45% |
| 98b684d | One at a time | 15,000 | 686,101 | 0 | 100% |
| 98b684d | Two halves | 30,000 | 771,918 | 0 | 98.96% |
