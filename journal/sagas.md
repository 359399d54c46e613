# Simulate whole coordinators, cells and epochs, from scripts

**Stands.**

## The problem

The [simulator](simulator.md) had one cell, one epoch and no router. About 190 of 603 recorded bugs concern keys, cells, backups or succession, and model testers found those one at a time on real processes. The last five were each a path that did not ask what a running node knew.

## Options

| Option | Verdict |
|---|---|
| Run one `Coordinator` for each cell, and do the router's work in the simulator | Argued: three of the five faults are in the router, its note or the command, so the simulator would have tested a copy. |
| Rewrite the router as a state machine | Argued: 1,500 lines that use goroutines for good reasons, while another change was rewriting them. |
| **Run the real router and note in a `synctest` bubble, whose clock follows the world's** | Chosen. The first family of seeds needed three hooks, and draws the same numbers as before. |

Such a run is a *saga*. It has real parties, routers, notes on real files, couriers, exports and restores. It has no API, no transport, no liar and no third epoch. It mirrors `policy await` and the daemon's wiring in about 100 lines.

- **A seed writes a script, and never sees the run.** So a seed's steps outlast a change to the product, and a failure can be cut down by leaving steps out. Scripts of 30 to 50 steps shrink to between 2 and 12.
- **The ledger keeps a lower bound of what each disk must know,** from the script and the clients' answers alone. A first idea was to watch which parties acknowledge a record, which would have tied it to the messages that were being redesigned.
- **One thread.** With it, 58 of 60 seeds replayed exactly. In the other two a client's deadline fell on the same nanosecond as a timer, and the bubble fires such timers in any order. The deadline is now half a millisecond off. Later the router began to look at a failing cell on a common beat, so two calls that wait there go on in either order, and seed 2 had two traces. The test of replays, which had used seeds 0 to 2, now has a script with one call at a time.

A saga costs about 0.5 s. Three quarters are 2-of-3, and one in sixteen is 4-of-7.

## What it finds in 0.7.0

Of seeds 1 to 800, 74 failed. That run passed over false answers of `unknown_key`, which came first in about 8% of seeds and hid other faults.

| Fault | Some seeds | The first one's script, cut down |
|---|---|---|
| A restored old epoch confirms a freeze | 103, 10, 79 | `succeed; handover c1; stop c1,c2; restore e1 Y; start e1,c1,c2; wait 600ms; freeze first c1; install c1` |
| It confirms a revocation | 401, 61, 172 | `succeed; handover c2; stop c1,c2; restore e1 Y; start e1; start c1,c2; revoke second c1; install c1,c2` |
| A successor lacks a freeze that a coordinator kept | 478, 167, 572 | `stop c2; freeze first c1; stop c1; restore e1 A; start e1; succeed; handover c2; install c1` |
| A successor that is rolled back ignores the old epoch's freeze | 62, 65, 105 | `succeed; handover c1; install c1,c2; wait 500ms; save E; freeze first c2; stop c2; rollback e2 E; start e2; rest; check` |
| A handover ignores another coordinator's note | 63, 515 | `create a c2; rollback e1 A; start e1; succeed; handover c1; install c1,c2; rest; create a c2 &` |

The second did not show in the first 1,000 seeds, since few of them had an old epoch lose its successor before any coordinator had moved. One script in six now does.

It also found faults that nobody had reported:

- One coordinator gave a label a second key, or called its key unknown, while another that ran beside it knew better.
- A thaw could be lost across epochs, as a freeze could.
- A confirmed revocation was on no coordinator's disk.
- A power cut soon after a cell was added raised `rolled_back`.

`TestSagasThatOnceFailed` keeps a script for each.

## What it found in the change that mended those

- [A false alarm](bugs/party-behind-called-rolled-back.md), in two of 1,600 seeds.
- Three seeds showed the ledger to ask more than the design gives, and it now asks less. Deleting a coordinator's note gives up the lost keys that it knew of, as the runbook says, and a party keeps word of them in RAM alone. And a call whose answer was lost may have made a label again while no running node knew it. Every script above still fails on 0.7.0, and so does the first seed of each row.

The aim was 20,000 seeds, which take three hours of one core. Only 2,100 were run on the mended code, since other tests had the cores: seeds 1 to 1,600 with those two failures, and after that fix 1,601 to 2,100 with none. The [later runs](runs/witness-and-facts.md#sagas) had 20,100.

## Left as it was

The simulated network in `keys/network_test.go` stays. Its tests send single forged or withheld messages to the keys' state machines, which a saga cannot.
