# The first testers of 0.9.0

All were models, on real processes. They shared one machine with the builds, at load averages of up to 750. Their scripts are in [one patch](../cases/finds-before-0.9.0.patch), and each find has a page among the [bugs](../bugs/README.md).

## On 0.8.0

| Part | Ran | Found |
|---|---|---|
| The core, with a record that was checked against the promises | 16 runs on three bindings: 59,725 IDs, 26,215 jobs and 356 faults. It had no clones, liars, full disks or full load. | No second or invalid signature, repeated nonce, untrue final answer or unexcused loss. Three new faults. The record also showed a late freeze, false `/readyz`, two late pages, and two jobs that were refused beside a choked cell. |
| Clients and connectors | 34,025 jobs in TypeScript through 59 faults, and 14,491 calls in Python through 20. No TLS. | Seven minor faults |
| The operator's tools | Five records with 102,563 replies, three chained successions, restores, and an upgrade in mid-succession. The records had 40 false `/readyz`. | Ten wrong answers of tools |

## On the fixes

| Part | Ran | Found |
|---|---|---|
| Rule 42, exports, the audit and succession | Four soaks with floods, kills, full volumes and new disks. All 228,638 signatures were given again. | Five faults, of which one stays open |
| Jobs and clients | 36 rounds of restores under load, three upgrades from 0.8.0 with 35,416 jobs, and 16,482 results over TLS | Eleven faults. Two gave a job a second signature. |
| Freezes, labels and restores | 26 earlier cases, 30 races for the limit, and one record of 20,643 replies | Four faults, all open |
| Votes and `sqlstore` | Three records: 2,837 IDs and 87 faults. Seven signatures were lost with their disks. | Five faults, of which four stay open |

## The cases, on 96c9640a

Of the 78 cases that were open at 0.8.0, 75 hold, and so do all 257 that had been fixed before. Seven of those scripts are adapted copies, whose patches are in `cases`. `file-store-late-on-slower-disk`, `one-retry-makes-gateway-refuse-a-burst` and `stream-flood-passes-memory` still fail. `refused-requests-delete-others-signatures` could not test until its exports were given `--regular`.

## Replaced tests that a second reader called weaker

- The checker's audit lets two killed parties lack a claim, as rule 10 does, but cannot tell whether they were signers.
- The checker demands no service while a disk is crowded, even for retries.
- `TestAKilledWriterLeavesNoSecret` does not try a file system without unnamed files.
- The script for like IDs ends at the refusal, before its flood.
- `TestMessagesGoBeforeSignatures` checks a forecast, and `TestAFullStoreRefusesWorkAndKeepsEverySignature` no longer demands an unready party.
- `TestAJobEndsThoughACallHasTimeForOnlyOneTrip` sleeps before its revocation, and `TestAJobWritesNoMoreAfterPruning` allows four pages for three.
- The packages' budgets allow 119 tries for 87, and the balancer's check of slow refusals passes unless it gets 503.
- The simulator's `answersTo` knows a refusal by its text. The freezes' rig advances time without bound. `Ledger.Unconfirmed` excuses every label since the last rest.
- No test reaches a removed cell's final `outcome_unknown` through the router. `rob` has no positive control after a succession, and `disputes_test.go` no longer votes at a wary seat.
- The script `freeze-succeeds-and-key-signs` now ends at `invalid`, and holds if it is given `next_mark`. The approval's script passes on `withdrawn`, however many signatures follow.

## The gate's failures on a busy machine, at 0.8.0

| Job | Cause |
|---|---|
| `deck custody` | By reading, the checker's: it demanded four records of a claim whose signer was killed before its sync. |
| `races racing-draws` | By reading, the harness made keys before a coordinator had its links. It now repeats that call. |
| The thief of jobs | The test did not wait for each gateway to move. With one paused, it failed twice, and its mended form passed twice. |
| `deck cells`, `deck network`, the faults in packets, the killed import, and the large messages | Not traced. Five decks on three cores only showed a disk that stalled for 10 s. |

## Leads

- A party starts on another epoch's data directory, and writes over `policies/`.
- `--out - --regular` counts at once, even if the shell sends it to the journal's device.
- `keys_note` moves between a start by hand and one under systemd, so `doctor` reads the wrong file.
- `succession finish` fails half way on a read-only secret. `revoke-client --install` cannot be repeated after a failed install. `install.sh retire` does not check which party answers.
- A gateway that has just started, or is refused for room, may wait for another cell than the lowest.
- A restore outside the lowest cell, or beside a stale note, can still give a label a second key.
- With one unknown key in its list, a thaw thaws none. A job that names an unknown key cannot be cancelled.
- A zeroed page of marks stops jobs until `REINDEX`. One restore by `DELETE` and `COPY` left a store refused as another's.
- A party that is up but unready gets no seat, so three further failures can stop an ID. That is weaker than 0.8.0.
- With ailing disks, 496 of 499 doubts took over 250 ms.
- With the successor down, the old epoch decides `/v1/frozen`, and who owns a group.
- Jobs stayed at a choked home cell while the other was sound.
- The race detector died once in `node/apiserver`. `TestAPageThatIsArrivingIsNotAbandoned` and the test of jobs behind a pooler each failed once, at load averages over 250.
