# The peak is missed when machines get too little CPU

**Found by** the project's own runs. With AVX2 and a host that withheld CPU, [one run of three kept 81%](../runs/one-machine-runs.md). A drained restart [failed on eight shared cores](../runs/operating.md), and a survivor of three failures [collapses under about 2.8 cores](../runs/measurements.md).

**Why there is no fix.** Each signature takes a fixed amount of arithmetic from four parties. If the cores that they get cannot do 30,000 of those in a second, some calls must be refused, and a refusal is a miss. What the product owes then is a prompt refusal, which the flood cases of `TestControllersKeepTheirBars` check.

That is no reason to collapse. These faults made starved runs worse: [a coordinator's stalls](stalling-coordinator-refuses-calls.md), [small batches](small-batches-swamp-starved-parties.md), [a window that stayed shut](window-stays-shut-after-overload.md) and [floods that cannot be read](calls-outrun-reading.md). The first may explain [the run that kept 28.5% with CPU idle](../runs/seven-machines-lose-power.md), which we could not repeat. Where all nodes share saturated cores, the calls that are signed in an overload still mostly take over 250 ms.

[The sizing guide](../../docs/performance.md#sizing) says how many cores leave room for a failure.

State: no fix
