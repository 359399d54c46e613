# The peak is missed when machines get too little CPU

**Found by** the project's own runs. With AVX2 and a host that withheld CPU, [one run of three kept 81%](../runs/one-machine-runs.md). A drained restart [failed on eight shared cores](../runs/operating.md), and a survivor of three failures [collapses under about 2.8 cores](../runs/measurements.md).

**Why there is no fix.** Each signature takes a fixed amount of arithmetic from four parties. If the cores that they get cannot do 30,000 of those in a second, some calls must be refused, and a refusal is a miss. What the product owes then is a prompt refusal, which the flood cases of `TestControllersKeepTheirBars` check.

[The sizing guide](../../docs/performance-sites.md#sizing) says how many cores leave room for a failure.

State: no fix
