# Judging the timing cases over ten seeds

**Stands.** The gate runs ten seeds, on any number of cores.

`TestControllersKeepTheirBars` ran only seed 1, and two bars had been eased until the tests passed. Three seeds of `jitter` already gave 96 to 100% against a bar of 99, so luck was helping to choose the code.

Now every one of ten seeds must meet a case's bar, and the first bars are back: `flood-full-links` counts its first second again, and each of seven floods must get 22,000 a second (they get 19,509 to 57,129). A bar that is missed is listed in the test as a known miss, with the worst seed's figure as a floor. There are two new cases. In `one-machine-sends-late` a party and its coordinator send 150 ms late, and callers stay where they are. In `repeats-overtake` 2% of requests are sent to another coordinator within 30 ms.

## What `f6f2fef` does

These are seeds 1 to 10, in order, with misses in bold. They were taken one commit later, after packages had been moved and nothing else. `last-four-stuck-disks` has no figure, and names its cause on every seed.

| Case | Figure | Bar | Seeds |
|---|---|---|---|
| steady | in time, % | 100 | 100, 100, 100, 100, 100, 100, 100, 100, 100, 100 |
| far | in time, % | 100 | 100, 100, 100, 100, 100, 100, 100, 100, 100, 100 |
| jitter | in time, % | 99 | 100, 100, **96.81**, 99.9, 100, 99.75, **97.98**, 99.98, 99.95, 100 |
| lost-spends | in time, % | 99 | 99.83, 99.24, **98.98**, 99.5, **98.8**, 99.87, 99.93, 99.79, 99.98, 99.72 |
| three-lose-power | in time, % | 99 | 100, 100, **98.28**, 100, 100, 100, **98.92**, 100, 100, 100 |
| three-machines-lose-power | in time, % | 98.5 | 100, 100, **98.38**, 100, 100, 100, 98.54, 100, 100, 100 |
| three-freeze | in time, % | 99 | 100, 100, **98.56**, 100, 100, 100, **98.85**, 100, 100, 100 |
| three-cut-off | in time, % | 99 | 100, 99.83, **97.15**, 99.47, 99.75, 99.88, **97.33**, 99.48, 99.38, 99.6 |
| three-withhold | in time, % | 50 | 74.71, 75.17, 63.21, 52.83, 75.38, 57.43, 66.17, 52.83, 74.72, 75.23 |
| three-withhold-receipts | in time, % | 50 | 75.36, 75.52, 70.11, 57.66, 70.11, 52.98, 76.18, 51.05, 57.69, 75.41 |
| one-slows | in time, % | 97.5 | 99.38, 99.57, **97.45**, 99.48, 99.4, 99.35, 99.42, 99.43, 99.43, 99.45 |
| one-link-slows | in time, % | 97.5 | 99.93, 100, 99.73, 99.98, 99.93, 100, 99.72, 100, 99.93, 99.88 |
| one-machine-sends-late | in time, % | 97.5 | 97.9, **75.09**, **74.91**, **75.74**, 98.7, **77.03**, **73.98**, **76.48**, **75.77**, 98.9 |
| repeats-overtake | repeats in time, % | 99.9 | 99.9, **99.71**, **99.52**, 99.9, 99.9, **99.81**, **99.71**, **99.71**, **99.8**, **99.6** |
| step-to-80% | in time, % | 99 | 100, 100, 100, 100, 100, 100, 100, 100, 100, 100 |
| rising | worst second | 28000 | 35135, 34920, **24578**, 34239, 33938, 34891, **25099**, 34649, 34667, 34874 |
| flood | worst second | 28000 | 31828, 31344, **21412**, 31957, 31982, 33650, **23215**, 33064, 31983, 32328 |
| flood-one-weak | worst second | 26000 | 31751, 31261, **17855**, 32218, 31789, 31794, **22140**, 31645, 32041, 32001 |
| unlike-machines | worst second | 24800 | 31383, 31165, **23460**, 31601, 31515, 31097, **22967**, 31047, 31399, 31479 |
| weak-parties | in time, % | 99 | 100, 100, 100, 100, 100, 100, 100, 100, 100, 100 |
| flood-full-links | worst second | 28000 | **20469**, **25362**, **25276**, **25736**, **24293**, **26652**, **17226**, **26283**, **25391**, **21236** |
| full-links | worst second | 16000 | 17015, 18544, 18537, 18285, 16898, 18676, 18314, 18186, 17425, 18397 |
| last-four-stall | in time, % | 60 | 77.91, 80.48, 75.65, 80.76, 77.97, 92.97, 75.53, 80.51, 78.29, 80.69 |
| last-four-slow-party | worst second | 1600 | 1959, 1938, 1706, 1924, 1963, 1922, 1759, 1969, 1932, 1932 |
| three-slow-disks | in time, % | 97.5 | 100, 100, 100, 100, 100, 100, 100, 100, 100, 100 |
| last-four-slow-disks | worst second | 10320 | 10733, 12039, 12385, 10869, 11902, 11972, 11559, 11215, 11971, 11421 |
| last-four-longer-route | worst second | 30960 | 38210, 37984, 38395, 38028, 37859, 38158, 38003, 37799, 38173, 37968 |
| last-four-slow-link | worst second | 10320 | 12798, 12796, 12865, 12866, 12798, 12866, 12866, 12798, 12798, 12796 |

We expected scattered bad luck. But most misses are on seeds 3 and 7, where the simulator sets `Tuning.OffloadRate` to zero, and seed 1 never ran that way. We did not trace why those seeds cost a flood a third of its worst second.

The floor of `one-machine-sends-late` is 0.726, from the commit that added the case. The wire's new fields had by then changed its figures by about a point.

Our first form of `repeats-overtake` waited up to 150 ms, and had at most one late repeat in a thousand, since most first tries had ended by then. We kept the harder form.

## The cost

One seed of all cases takes about seven minutes of CPU on a busy machine, half of it curve arithmetic. Ten would take over half an hour on two cores.

| Option | Verdict |
|---|---|
| Lower rates and slower parties | Not tried. The controllers have absolute thresholds, so it would test other behaviour. |
| Stand-in cryptography | Not built. It would at best halve the time, and the referee could no longer check shares. |
| A seed for each core, up to ten, with `-timing-seeds` to override it | Kept at first, since the test then takes about the same time on any machine. But a gate on fewer than ten cores was silently weaker, so it is now [always ten, and outside `make test`](gate.md). |
