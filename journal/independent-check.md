# The independent check

`test/promises` was written from the brief and the user documents, apart from the system and its harness. [docs/promises.md](../docs/promises.md) describes it and has the latest results. This page is about what it found. All runs were on a shared AMD EPYC virtual machine, with the clients on the same cores as the cluster.

## Seed 5

At `228ceb4`, seed 5 broke the 250 ms promise (3.2% in its worst window) on a machine with high steal time. Starvation was suspected, but the checker recorded too little to prove it. It now records its own send delay, steal time, stalls and `fsync` times, and no check reads them.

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

## Two open misses

At `5b3bd8e`, two of 22 runs broke a timed promise. Neither was run again. Both commands had kept those promises at `b818640`, beside other runs but before a long load took eight more cores, so the runs differ in both code and company.

| Run | At `b818640` | At `5b3bd8e` | Also seen |
|---|---|---|---|
| Forks and pauses, seed 13 | Cores 58% busy; whole about 0.55 s after `pause-7` | 78% busy; up to 1.7 s; 164 calls overran | The checker, which hosts the SDK clients, stalled for up to 257 ms. |
| `kill-everything`, seed 3 | None missed, on 10 cores | 5.7% of a window, on 12, all but one in the same second | A run on other cores started three parties at the same point, and was also 99% busy and slow to be whole. The next `kill-everything` missed 1 of 60,684. |

That points to a machine that was slower than its steal time of zero shows. Seed 5 is the warning against stopping there: the misses again fall where parties start or wake, and fill every core. The next step is to profile those seconds, and to run both commits alternately under the same neighbours.

## Choices

| Question | Options | Choice |
|---|---|---|
| New faults | Add them to the one deck, or make new decks | New decks. A new card changes what every seed plays, and old seeds must stay comparable. |
| Judging the SDK's load | With the JSON jobs, or apart | Apart. At 30,000 a second it would hide a complete failure of the 300 JSON requests. |
| Holding millions of calls | As objects, on disk, or encoded in memory | Encoded in memory. Objects load the collector, which delays sending, and a file competes with the parties' `fsync`. The other two were not measured. |
| Copying disks under load | Copy and export at once, as the light run does, or link finished files and export at the end | The second, each export following its branch point. Keeping the set-aside disks whole took 22 GB at 10,000 a second; dropping their results and reserves left 9 GB. |

## Where the checker was wrong

Each of these was in a new check or met a new fault. The system's reviewer, which had not written them, was asked to check each correction, and tightened the second.

- It owed service to SDK calls whose stamps named clones that it had just killed, and so counted 1,721 true `outcome_unknown`s against the system.
- It demanded a final answer to every lookup, though the API promises one only if four parties hold the result. The time limit stayed.
- It called a true `rolled_back` alarm false, because the party had been cut off for the 10 s in which it was expected.
- It counted a new ID's `id_conflict` against a gentle restart, when its own changed retry had overtaken the first send.
- It counted the follow-ups of `settles` as repeats, so the last windows held nothing but stuck IDs.

One guess about the system was wrong too. `one-lane` collapsed after about 1.8 s, just when that lane's stock should have run out. Status showed the stock level, and the cut-off parties burning nonces.

## Not checked

One cell and the default binding only. No power cuts, clock changes, distance or packet loss, and no link between a client and a coordinator fails. `SignStream` is seen only through the SDK, and unary gRPC not at all. Keys are made and found only as JSON, so no voucher is fetched under faults. Nobody lies: dishonest coordinators and parties are left to the harness and the simulator.
