# The independent check

`test/promises` was written from the requirements and the user documents, apart from the system and its harness. [docs/testing.md](../../CONTRIBUTING.md#the-independent-checker) describes it, and [promise-runs.md](promise-runs.md) has the results. This page is about what it found. All runs were on a shared AMD EPYC virtual machine, with the clients on the same cores as the cluster.

## Seed 5

At `228ceb4`, seed 5 broke the 250 ms promise (3.2% in its worst window) on a machine with high steal time. Starvation was suspected, but the checker recorded too little to prove it. It now records its own send delay, steal time, stalls and `fsync` times, and none of them excuses a promise about time.

| Code | Cores | Steal | Owed requests missed | Worst window | Slowest |
|---|---|---|---|---|---|
| `bb60105` (the code of `228ceb4`) | 8 | 0.01% | 0 of 53,188 | 0% | 119 ms |
| `bb60105` | 2 | 0% | 2,461 of 53,637 | 10.9% | 1,026 ms |
| `54d6f15`, with "Rest spare refill while cores are short" | 2 | 0% | 2 of 53,700 | 0.04% | 261 ms |

The pass on eight cores proved nothing, but its slow requests clustered where parties *started*, not where they failed. Taking cores away turned those same moments into misses, and left the episodes that restart no party clean. So "the machine was starved" was half the answer. The other half was a weakness: after a restart every party refilled at full speed, and signing waited behind that. The failed run's record is gone, so this reproduces its picture and does not prove its cause.

## What the new checks found

The first checker killed, paused, restored and forked nodes at 500 jobs a second. Reading the documents again showed three gaps: nothing tested the word "connected", nothing ran at the peak, and `retry` passed every check however often it came. Each gap hid a bug. None was a safety bug.

| Found by | Before | Cause | After |
|---|---|---|---|
| `split-parties`, `isolate-3` | 2.6% late in a window | Coordinators tried lanes blind, and old grudges outranked present silence. | None late |
| `one-lane` | 23% missed, and whole seconds unsigned | A lane known to be cut was only expensive, so it was still used, and its failures counted against the good lane's members. | None missed |
| `settles` | 113 IDs in one run got `retry` until their stamps closed | Their seats were split between two messages, with too few votes for `id_conflict`. | None |
| `-sdk-rate 10000` | 20.6% late in a window, and 2 s calls that took 3.9 s | After an outage the SDK released 20,000 waiting calls at once, on a cluster that was still refilling. | 0.06% |
| `repeats-250-ms` | 4.4% late in a window | A lookup that could not get four votes waited 400 ms for them. | Under 1% |

Two of these needed a second fix, because the first mended only the case in the report. Running the failed seed again after each fix, with another seed beside it, showed that.

## One fault, many times

The peak passed the first time it ran through, and so did every shuffled deck. A deck plays each fault once or twice, though, and a fault that goes wrong one time in five hides in it. Playing a few cards alone for three minutes, on four cores, broke a promise in five of twelve runs at `b818640`.

| Found by | Before | Cause | At `5b3bd8e` |
|---|---|---|---|
| `one-lane`, `split-parties` | 1.5% and 1.6% late in a window | Repeated cuts piled grudges on the one good lane, until cut lanes looked cheaper. | 0.25% and 0.14% |
| `fork`, then `pause`, in two runs | `forked` raised anew, seconds after the clone had died | Beats had waited in the socket of a paused party. | None |
| `restore-backup` | 6 answers just over a second | A refusal made at 750 ms left too little time on full cores. | None in that run, but see below |

Another reading of the documents found four promises with no check: `needs-seven`, `keys-found`, `open-id-signs` and `sdk-persists`. They judge the record that was already made, so every seed plays what it did. None has failed.

## Two misses at `5b3bd8e`

All 22 runs kept every untimed promise, with 600 faults, 21.6 million signed IDs and 86.9 million shares. Two broke a timed one, and neither was run again on that commit.

- **`one-second`:** 164 of 572,334 calls overran after `pause-7` or `fork-7`. 72 JSON calls took up to 1.17 s, and 92 SDK calls up to 2.32 s. That run also had 22 `outcome_unknown`s, where 24 would have broken `rarely-unknown`.
- **`250-ms` and `sdk-250-ms`:** for one second, as the last three parties started after `kill-everything`, about 7,450 requests took up to 1.4 s.

Both commands had kept those promises at `b818640`, beside other runs but before a long load took eight more cores, so the runs differ in both code and company.

| Run | At `b818640` | At `5b3bd8e` | Also seen |
|---|---|---|---|
| Forks and pauses, seed 13 | Cores 58% busy; whole about 0.55 s after `pause-7` | 78% busy; up to 1.7 s; 164 calls overran | The checker, which hosts the SDK clients, stalled for up to 257 ms. |
| `kill-everything`, seed 3 | None missed, on 10 cores | 5.7% of a window, on 12, all but one in the same second | A run on other cores started three parties at the same point, and was also 99% busy and slow to be whole. The next `kill-everything` missed 1 of 60,684. |

That points to a machine that was slower than its steal time of zero shows. Seed 5 is the warning against stopping there: the misses again fall where parties start or wake, and fill every core.

## The repeat

A [profile](../failover.md#resting-before-cores-are-short) showed the twelve cores four fifths full after `kill-everything`, mostly with restocking, though the failure itself could not be reproduced. `0270032` holds work for the reserve and idle lanes to a third of a core in each party while clients are served. The same 22 commands then ran once each, with the same checker, seeds, cores and order, again beside a long load. The shorthands are those of [promise-runs.md](promise-runs.md).

| Flags | Cores | IDs signed at `5b3bd8e` | Missed | Worst window | Broken | Worst window at `0270032` | Broken |
|---|---|---|---|---|---|---|---|
| `PEAK` | 24 | 7,379,692 | 413 of 5,447,196 | 0.07% | none | 0.28% | none |
| `PEAK -decks network,operator -seed 7 -duration 3m` | 24 | 5,671,722 | 3,319 of 4,880,149 | 0.48% | none | 0.33% | none |
| `-seed 1` | 4 | 85,148 | 1 of 59,686 | 0.02% | none | 0.11% | none |
| `-seed 2` | 4 | 88,151 | 1 of 60,492 | 0.17% | none | 0.21% | none |
| `-seed 3` | 4 | 92,060 | 0 of 64,635 | 0.00% | none | 0.16% | none |
| `-seed 4` | 4 | 88,665 | 7 of 59,674 | 0.21% | none | 0.03% | none |
| `-seed 5` | 4 | 86,944 | 0 of 63,470 | 0.00% | none | 0.06% | none |
| `-seed 6` | 4 | 87,842 | 6 of 62,635 | 0.26% | none | 0.24% | none |
| `-seed 5` | 2 | 90,550 | 21 of 69,397 | 0.67% | none | 3.30% | **`repeats-250-ms`** |
| `-decks network,operator -sdk-rate 2000 -seed 7` | 4 | 605,760 | 8 of 529,113 | 0.03% | none | 0.12% | none |
| `-decks network,operator -sdk-rate 2000 -seed 8` | 4 | 586,915 | 15 of 466,468 | 0.23% | none | 0.22% | none |
| `-decks nodes,network,operator -sdk-rate 2000 -seed 7` | 4 | 586,844 | 16 of 456,271 | 0.68% | none | 0.18% | none |
| `-decks nodes,network,operator -sdk-rate 2000 -seed 8` | 4 | 603,209 | 23 of 445,594 | 0.71% | none | 0.38% | **`one-second`** |
| `SHORT -decks network -faults one-lane` | 4 | 449,979 | 107 of 338,869 | 0.25% | none | 0.30% | none |
| `SHORT -decks network -faults split-parties` | 4 | 450,110 | 51 of 338,967 | 0.14% | none | 0.01% | none |
| `SHORT -decks network -faults isolate-3` | 4 | 444,953 | 4 of 339,561 | 0.01% | none | 0.02% | none |
| `SHORT -decks network -faults 'blinker\|split-sites'` | 4 | 442,828 | 9 of 333,892 | 0.01% | none | 0.00% | none |
| `SHORT -faults 'pause-3\|pause-coord\|fork-3\|swap'` | 4 | 470,255 | 106 of 418,874 | 0.09% | none | 0.13% | none |
| `SHORT -decks network,operator -faults 'damage\|trade\|backup\|old-policy\|apart' -seed 14` | 4 | 462,742 | 7 of 394,688 | 0.08% | none | 0.21% | **`one-second`** |
| `SHORT -faults 'fork\|pause-[47]' -seed 13` | 4 | 407,146 | 43 of 272,678 | 0.20% | **`one-second`** | 0.30% | none |
| `HIGH -faults kill-coordinator-and-3 -duration 3m` | 12 | 1,960,706 | 34 of 1,515,455 | 0.03% | none | 0.02% | none |
| `HIGH -faults 'kill-everything\|pause-4' -duration 45s -seed 3` | 12 | 469,446 | 7,452 of 267,655 | 5.72% | **`250-ms`, `sdk-250-ms`** | 0.00% | none |

Every untimed promise held again. The two commands that had failed passed, and three that had passed failed.

**The passes do not prove the fix.** Both commands had also passed at `b818640`, without it. The record does show more room in the two `HIGH` runs: their cores were 31% and 30% busy, against 45% and 39%, and 30% against 50% in the `kill-everything` episodes. Seed 13 shows little change: 74% busy against 78%, and the checker still stalled for 294 ms after a `pause-7`.

| New failure | At `0270032` | Also seen |
|---|---|---|
| Seed 5 on two cores | 3.30% of repeats late after `wipe-4`, and 1.77% in the first window | The same two moments had the most late repeats at `5b3bd8e`. New IDs went from 4 missed to 66, and their median from 5.3 to 10.7 ms, with the cores about as busy. |
| Seed 14 | 3 refusals at 1.05 to 1.08 s after `restore-backup` | The failure of `b818640` again, so refusing at 600 ms has not removed it. The cores were 97% busy, the checker stalled for 186 ms, and an `fsync` took 90 ms. |
| Seed 8, all decks | 1 refusal at 1.008 s after `restore-7` | The cores were 90% busy. It fell within the 16 s of the quarantine trial below, which used other cores but the same disk, and had no counterpart in the first check. |

The three ran side by side, and none was run again. One sample of each commit cannot say whether pacing made seed 5 worse or the machine was slower. All five failures of the two checks have one shape: several parties start or wake together, and the cores that they share with the coordinators and clients are nearly full. What is left to do is to run both commits alternately, many times, on those episodes, and to find where a refusal that is due at 600 or 750 ms spends the rest of its second.

A further reading of the user documents found promises that the page did not name. Its last table now says where each is tested. Quarantine had tests only of its command and its file, so its effect was tried once with curl, and held. The simulator now tests it on a clone.

## Separate machines

Until `d12e51a` the checker had seen only loopback. It now also records a remote cluster's clients, and takes the faults from a log. Its first such run kept every safety promise and broke the fourth in four ways ([the figures](promise-runs.md#seven-machines-in-three-sites)). None had shown on one machine.

The worst came from two slow disks among the last four parties, which then fell silent for seconds. The first guess was page faults in the program's own file. A second run sampled the parties' threads: there were no such faults, and all 64 disk workers were replacing files. That does not yet explain the silence.

The new checks found two wrong answers on one machine. A client that four operators had revoked could still fetch its old signatures, which `dbbc869` stops. And a disabled key got `retry` in place of `denied` once its ID's stamp had only four parties left, which `a466038` mends.

## Closed stamps, cancels and cells

`f6f2fef` forgot signatures when a coordinator stopped, and the checker never saw it. It repeated requests only while their stamps were open, when a takeover rebuilds what was never stored. It now waits until each stamp refuses a new name, and then asks for every signature again.

That alone was not enough. At a steady 200 jobs a second `f6f2fef` lost none of 10,150, because it delayed publishing only under load. With batches of 5 around each stop it lost none of 4,951. With batches of 25 it lost 170 of 27,953, so the deck `stops` now strikes in the middle of such a burst. Those runs left out cancels and lookups with a message, which `f6f2fef` lacks.

The manual did not say when a signature can be lost, so the list in [request-ids.md](../../docs/use/request-ids.md#when-a-signature-can-be-lost) was written for this check. The verdict says how many losses the list allowed. In decks that wipe disks that is over half of all signatures, since the checker cannot see which four parties signed. In `stops` it is under 3%.

Cells have a deck that is played alone. The other way was to give every fault and every rule about what is owed a cell. That would also judge time while cells change, but it meant rewriting every check, so no service is owed during those cards.

The new checks were wrong four times, and each correction but the last has a forgery that still fails:

- A request to sign can get `cancelled` a few milliseconds after a cancel returned its signature. That refusal says to ask again, so it is allowed for one second.
- A lookup by ID got `message_needed` after waiting 345 ms for a slow party. That is now allowed if the answer is late, which the timed checks count.
- `storage_damaged` was called a false alarm after the checker had damaged the disk.
- A card stopped a removed cell at once, and its IDs got `retry`. The manual says that lasts until the coordinators restart, so the card now restarts them.

## Choices

| Question | Options | Choice |
|---|---|---|
| New faults | Add them to the one deck, or make new decks | New decks. A new card changes what every seed plays, and old seeds must stay comparable. |
| Judging the SDK's load | With the JSON jobs, or apart | Apart. At 30,000 a second it would hide a complete failure of the 300 JSON requests. |
| Holding millions of calls | As objects, on disk, or encoded in memory | Encoded in memory. Objects load the collector, which delays sending, and a file competes with the parties' `fsync`. The other two were not measured. |
| Judging three sites' records | Merge them, or judge each where it was made | Each alone, so that a near site cannot hide a far one's misses. No check then compares two sites' answers. Each party's exports are searched for a reused nonce on its own machine. |
| Copying disks under load | Copy and export at once, as the light run does, or link finished files and export at the end | The second, each export following its branch point. Keeping the set-aside disks whole took 22 GB at 10,000 a second; dropping their results and reserves left 9 GB. |

## Where the checker was wrong

Each of these was in a new check or met a new fault. Another model, which had not written them, was asked to check each correction, and tightened the second.

- It owed service to SDK calls whose stamps named clones that it had just killed, and so counted 1,721 true `outcome_unknown`s against the system.
- It demanded a final answer to every lookup, though the API promises one only if four parties hold the result. The time limit stayed.
- It called a true `rolled_back` alarm false, because the party had been cut off for the 10 s in which it was expected.
- It counted a new ID's `id_conflict` against a gentle restart, when its own changed retry had overtaken the first send.
- It counted the follow-ups of `settles` as repeats, so the last windows held nothing but stuck IDs.

Three later corrections each have a forgery that still fails:

- It called `stale_policy` false when a restarted peer raised it anew, while the old file was still in place.
- With only four operators against a request, it took the other parties' `unrecorded` for a released share.
- It called 8 results lost that were signed in the last second before a power cut, because the log dated the cut up to a second early.

One check was too kind. `nonce-once` compared request IDs alone, so it would have passed a retry that reached its nonce with another message. It now compares key, path and message too. Runs before `79847a9` lack that; on one machine `audit` covered it.

One guess about the system was wrong too. `one-lane` collapsed after about 1.8 s, just when that lane's stock should have run out. Status showed the stock level, and the cut-off parties burning nonces.

## Not checked

The default binding only. Several cells are tried on one machine alone, with no other faults and no judgement of time. No second approver. No clock changes or succession. On separate machines, no policy changes, and no search for leaks or cross-check of the audits. `SignStream` is seen only through the SDK, and unary gRPC not at all. Keys are made and found only as JSON, so no voucher is fetched under faults. Nobody lies: dishonest coordinators and parties are left to the harness and the simulator.

It sees no shares, so it neither solves for key shares nor shows that no machine rebuilds a key. `nonce-once` rests on the parties' own exports, compares serials and not commitments, and leaves out `unrecorded` shares. `stale-waits` is judged only on one machine, and only in runs that play its faults.

It makes no memory clones and no crowd of 10,000 connections. It does not try `SignJob`, groups, quarantine, hand-made approvals, upgrades or overload, and no run lasts as long as a result. Across machines it judges neither `gentle-restart` nor `retention`.

Of the SDK's failover it sees the outcome, but not the timers, the number of connections, `OnTry` or `ColdStandbys`. It makes a few keys a second, which may never draw on the stock of keys dealt ahead. It does not measure a connection's memory, or open key files of the older format.

## What its clients do

The clients sign through JSON and the SDK, retry, race, look up, and cancel at random moments. Pairs of workers race for stored jobs, some of which have lain for seconds. When the faults are over, the checker asks every cell for every label. It then waits until each stamp refuses a new name, which `-stamp-life` brings about within 30 s, and asks again for every signature that was returned.
