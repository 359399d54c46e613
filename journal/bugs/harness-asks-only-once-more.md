# Eight signatures were not given again, and the harness had asked only twice

**Found by** [runs on seven starved machines](../runs/votes-on-separate-machines.md). Five signatures in one run of 9963efbb, and three in one of 0.7.0, were refused after the load and again when they were asked for a few at a time.

**Cause.** The harness took its second asking for a calm one, and made no third. But each load machine began it as soon as its own repeats had ended, while the others were still overloading the cluster with theirs. And a JSON caller makes one try.

**What the old logs show.** They do not name the eight.

- *The five.* The first load machine was asking a few at a time at 133 s, and the second's repeats went on until 139 s. Party 6 stalled just then. At 133.2 and 133.3 s four coordinators logged calls of the first machine's that had reached their deadline while waiting for it. The run's last refusal came at that moment. The SDK would have tried again, and a JSON caller would not.
- *The three.* The first load machine's repeats had nearly ended at 112 s, and the cluster said "overloaded" until 117 s. The run's last refusal, at 122 s, was a JSON call's "in doubt". For a signature that had been given, that would mean a loss. But another machine was then still repeating unsigned requests, and runs that missed nothing have such late refusals too. So the logs fit a refusal, and cannot rule out a loss.

We first guessed that the five had been refused for seconds on an idle cluster, since every other kind of refusal had stopped at 128 s. The coordinators' logs showed that it was neither idle nor seconds.

**Reproduction.** We ran `machines-lose-power` for 40 s on three cores, with 200 SDK and 150 JSON calls a second. A competing load took 30% of the cores around each power loss, and 57 to 78% during the repeats. The harness was changed to ask again for every signature of the run. Power losses were its imitation of them.

| Build | The harness asks | Runs | Asked for again | Refused at first | Never given |
|---|---|---|---|---|---|
| Today's | Once more | 4 | 50,441 | 6,919 | **676** |
| Today's | Until it is given | 5 | 64,349 | 19,035 | 0 |
| 0.7.0 | Until it is given | 3 | 36,508 | 8,671 | 0 |

All 676 were in the one run whose starvation lasted into the second asking. In one such run of each build we counted what the old harness would have given up: 2,737 signatures, and 163 on 0.7.0. All of them came. No signature was invalid, and no ID had two. Two earlier runs, at 1,000 calls a second, signed too little to test anything.

**Fix.** The harness asks until the signature comes, the answer is `outcome_unknown`, or two minutes have passed. `none_lost` still fails at the first refusal.

**Test.** `TestASignatureIsAskedForUntilTheClusterIsCalm` in `internal/testing/harness/load`. Without the fix, none of its 54 signatures came.

The eight themselves cannot be asked for, since their machines are gone.

State: untraced
