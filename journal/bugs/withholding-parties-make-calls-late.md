# Parties that withhold receipts or shares make calls late

**Found by** the simulator's timed cases, and by a model's review of the cryptography.

**How it shows.** Three broken parties go on beating, and send no shares or no receipts. Four sound parties are up and connected, but the 250 ms promise is missed while coordinators look for their lane. A party that sends bad packed points or lease tags stalls its lanes too, and no message proves who did it.

**Cause.** A coordinator waited for such a batch as long as for a slow one, up to 370 ms, and then held it only lightly against anyone. A party that withholds its receipts is the only one that can reply, and its reply counted against the three sound members. Batches that were too late for a hedge stayed in the window, and passed for overload.

**What was done.** A batch is now given up 83 ms past its lane's time, if a member accuses another and some lane can do without the accused. A reply is an accusation of those that have not replied. It counts against the lanes that hold both parties, so a liar cannot frame the lane of the sound four. A queue still excuses a party, and a recent silence its whole lane.

| In time over six seconds, ten seeds | Before | After |
|---|---|---|
| `three-withhold` | 61 to 84% | 89 to 92% |
| `three-withhold-receipts` | 75 to 90% | 88 to 94% |

Their bars rose from 50% to 80%. The promise needs 98.3%. Giving up after 42 ms, silences or not, reached 96%, but took `jitter` down to 97.3%.

**What is left.** Each lane that is tried takes a round trip to show one or two of the three, and there may be three such rounds. Trying many lanes at once would spend nonces on every false alarm, and was not built.

Giving up after 29 ms reached 93 to 97%, and [did harm on real processes](../three-failures.md#what-failed-or-was-not-built). By estimate, no patience is short enough while lanes are tried in turn. From the far site, three rounds and the storing take 240 ms. Each round also signs the whole backlog again, which adds about 130 ms at this case's load.

The trips alone do not rule the case out. From the far site, a batch is due after 50 ms. A probe of all lanes at once would take 70, the backlog 70, and its storing 50. So only the calls of the first beat would have to be late.

**Test**, expected to fail: those two cases of `TestControllersKeepTheirBars` in `internal/testing/sim`.

State: open
