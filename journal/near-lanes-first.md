# A heavy load goes to the near lanes first

**Stands.** The code is `roaming` in `internal/coordinator/pick`.

## The problem

`three-cells-500k` [on separate machines](runs/cells-on-separate-machines.md) had a median of 180 to 200 ms at every site, though the parties used under three of their eight cores. A coordinator's `shares` stage took 93 ms, and `vote` 60.

Above 42,000 a second in a cell, one brief queue made a coordinator share its batches out evenly over all seven parties, for good. Any lane within 125 ms counted as equal. Nearly every such lane has a member at the far site, and votes make that trip twice. That left 60 ms for all stalls.

## The options

| Option | Verdict |
|---|---|
| Share out only among lanes as near as the best | The far site's two parties would sign only for their own callers, which gives up about a quarter of the cell. Not run. |
| Go far for some seconds after each queue | Each return to the near lanes builds the next queue. Not run. |
| **Send a share of the batches far, which follows the near lanes' queue** | Kept |

The share rises while the best lane's members report a queue of over 24 ms, and falls below that. At twice that queue it goes from none to all in half a second. A leap in load is still shared out at once, and so is a load whose calls wait at the door. That last rule came after the runs below: without it, the simulator's `flood-full-links` signed 26,500 a second against a bar of 28,000. Below 42,000 a second in the cell, or where all lanes are equally near, nothing changes.

## What it gains

One run each, on the same machines. The second build could also spill calls to other cells.

| | Median | Coordinators' `shares`, `vote` | Refused | Worst 10 s |
|---|---|---|---|---|
| Before | 191 ms | 93, 60 ms | 1,155,275 | 89.9% |
| After | 123 ms | 58, 33 ms | 67,666 | 95.2% |

The far parties are still used when they are needed. At 700,000 a second they signed 80,000 to 115,000 a second each, against 50,000 at 500,000, and at the limit as much as the others.

On other machines, of which several signers lost a third to a half of their CPU, the median was 172 ms and the worst 10 s 82%. Starved parties report queues, so batches probably went far again. The old picker did not run there.
