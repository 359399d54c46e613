# Showing that the checks can fail

**Stands.** The code is in `internal/testing/harness/attack`.

"No nonce was reused" is also what a broken checker says, and what an attack says that never came near a nonce. So each attack must rob a build that lacks one protection, must be seen to be refused by the real one, and each rule must have a test that notices its absence.

## Where the switches live

| Option | Verdict |
|---|---|
| A flag or variable in `oncesig`, off by default | No: a hostile host sets flags. |
| Tagged twins of `release` and `Witness` | Two copies of the safety code would drift, and the control would test the copy. |
| Overlays, as for the planted breaks | No line in the product, but `make build` would depend on source text still matching. |
| Constants in one package, variables under a tag | Chosen. One line in `lane/release.go`, one in `reserve/witness.go`. |

Seats on disk need no line at all. The unprotected program wraps the party, logs each join and claim, and replays them through the ordinary `Seats` methods. That is the obvious design done properly: it survives a crash of all seven, and only a restore undoes it. It leaks most, since all four signers of the lane are rolled back.

"Spend witnesses off" leaves the member's own seat on. With that off too, a plain replay would steal a share, and the experiment would say nothing about peers.

## Getting one nonce used three times

Two uses fire the reuse check, but the solver needs three. Each of these was planned from reading the code, and all attacks worked on their first run.

- **Scripts wait for events.** The workload runner's timeline would have done for restores and forks, but on a crowded machine a fixed time does not say that three lives each signed through the same chunk. The scripts passed at a load average above 200 on 32 cores.
- **The coordinator is shown four parties.** Otherwise it may pick a lane without the victim, and a redrawn chunk would sit unused in an idle lane.
- **The pool is 2,048.** A restart draws about 640 pairs into lanes, most of them idle, so 900 signatures reach most of the 768 left. From 656 to 832 were reused.
- **Forks race in pairs,** because peers share lanes with two incarnations at most.

## A restored party is never refused

It surveys its witnesses first, drops what they call claimed, and draws only the rest. With all seven restored it sees new incarnations and does not even ask. Safe, but the survey is only advice, so such a run never touches the receipts that safety rests on. The harness therefore puts an old draw to the witnesses itself after each restore: 18 refusals from 18 answers. Racing forks need no such help, and earned 30 to 60 refusals.

## Memory clones as processes

Go cannot fork a running process. Replaying a recorded log into a second process would need the order of every timer and job, and every disk read, recorded too. Three processes in step from birth are simpler: each is a pure function of a seed and its input, on the deterministic test host. The price is that their disks are in RAM and their jobs run one at a time. That they are clones is checked, by hashing all that each sent up to the split.

## Results

One run of `control`, pinned to two cores of a busy machine, 96 s in all:

| Attack | Reused without the protection | Key shares stolen | Refusals on the real build |
|---|---|---|---|
| restore | 784 | 3 | 18 draws |
| forks | 672 | 3 | 30 draws |
| restore-all | 2,912 | 12 | 18 draws |
| clones | 1,200 | 3 | 263 of 265 rival batches |
| tricks | 174 | 3 | 122 of 150, and 293 denials |

The real build reused nothing, in that run or in five more (two under RFC 9591). No hole was found.

The real side of `control` can fail too. With a break planted in the product, it exited 1 each time:

| Break | Attack | What it reported |
|---|---|---|
| A member claims only its own nonces | clones | 32 reused, 3 shares stolen |
| A witness does not record the draw | restore | 752 reused, 3 shares stolen, no refusal |
| A spend needs no approval | tricks | 20 unapproved shares |
| A signature is returned unverified | liars | 11 invalid signatures |

The first row shows a limit of the evidence: that broken witness still refused 103 of 156 rival batches, over its own nonces. The wire does not say whose nonces a refusal is about. Refusals show that an attack arrived, and only the reuse check shows that it failed.

## Planted breaks

There are 110, and a run takes about 3 CPU-minutes. Each names a directed test and never a range of simulator seeds, since a change of timing anywhere moves what a seed reaches.

The packages witness, lane, reserve and requests had no tests of their own, and got one for each clause. For the other packages an existing test was named for each break by its title, and three breaks survived theirs:

- A batch whose signatures all took the first one's binding factor. All signers agree, so every signature still verifies.
- A certificate without party 1's signature. The test forged only those of parties 3 and 7, or all at once.
- A transcript signed before it was on disk. With a full disk the run failed anyway, one step later.

Of 17 breaks that need a whole cluster, the simulator's directed scenarios caught 9 (its random seeds and its sweeps over lies and tricks were left out of this count). The other 8 have tests in `internal/sim/rules_test.go`. Among them was a coordinator that uses a ballot twice, which only a second request through the same coordinator, before any publication, shows.

Two breaks remove two guards each, because by reading either guard covers for the other: four replies to a takeover, with signing only on the seats held; and a party's wait for its peers to vouch for its policy, with the peers' refusal to witness for a stale one. Removing one guard of a pair is not tested.

## The attacks

| Attack | What happens | Protection that stops it |
|---|---|---|
| `restore` | A party's disk is put back three times | `draw-witnesses` (rule 5) |
| `forks` | Two copies from one snapshot serve two coordinators | `draw-witnesses` |
| `restore-all` | All seven disks are put back together | `seats-in-memory` (rule 1) |
| `clones` | Three batches are aimed at the same nonces through three memory clones, with one sound witness left | `spend-witnesses` (rule 8) |
| `tricks` | The coordinator also replays, alters and forges | `spend-witnesses` |
| `liars` | Three parties send false receipts, shares, points and dealings | |

Each script runs on both builds. Without the protection, the solver must recover a key share. With it, no nonce may be reused, and the attack must have been refused, not merely have missed.
