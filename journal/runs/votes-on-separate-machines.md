# Votes on seven separate machines

## The questions

On one host, [votes](../votes.md) recovered from a triple failure more slowly than 0.7.0, and returns cost every build most. There, nodes that start take their cores from nodes that sign. So:

1. Do both findings hold when each machine has its own cores and disk?
2. Does `machines-lose-power` keep 99% in every 10 s on 4-core machines, and on the 8-core ones that the manual asks for?
3. [Where does the time go?](../where-the-time-goes.md)

The smallest cluster that answers is seven machines of each size, in three sites, and a load machine for each at each site.

## The first runs

The machines were AMD EPYC with AVX-512, taken as they came. Both sets ran at once, and each build was loaded by its own harness and SDK. Traffic was not captured, so nonce reuse was not checked. No signature was invalid, and no ID had two. The runs are in order, and * marks one with [the probe](../where-the-time-goes.md).

| Cores | Build | V, µs | Most withheld from a signer; a load machine | The SDK's worst 10 s | Median, ms | Never signed; in doubt | Cost, V |
|---|---|---|---|---|---|---|---|
| 4 | d7713af5 | | | No verdict | | | |
| 4 | 0.7.0 | 74 | 16%; 15% | **0.2%** | 377 | 87,403; 71,148 | 6.1 |
| 4 | d7713af5* | 77 | 20%; 26% | **14.3%** | 328 | 111,656; 67,249 | 5.2 |
| 4 | 0.7.0 | | 25%; 47% | No verdict; **4 and 5%** at two sites | 348, 369 | | |
| 4 | d7713af5* | 81 | 16%; 50% | **13.7%** | 385 | 243,217; 213,392 | 5.2 |
| 8 | d7713af5 | 83 | 27%; 21% | **83.2%** | 158 | 0 | 4.5 |
| 8 | 0.7.0 | 81 | 45%; 27% | **43.3%** | 205 | 7; 1 | 4.6 |
| 8 | d7713af5* | 84 | 39%; 55% | **31.4%** | 201 | 20,333; 19,578 | 4.9 |
| 8 | 0.7.0 | 82 | 24%; 41% | **24.8%** | 213 | 79; 2 | 4.6 |
| 8 | d7713af5* | 84 | 32%; 48% | **20.3%** | 203 | 58,945; 57,398 | 4.8 |

The two without a verdict were our fault: the next run began before their callers had finished asking again. In the three 4-core verdicts, 22, 1,258 and 15 signatures from around a power loss were refused as overload when asked for again. All were given when asked for a few at a time, so none was lost.

**Every run missed.** Both builds collapsed on 4 cores, from the first failure to the end, so neither the failover nor the return is the main cost here. On 8 cores the builds overlap, and votes twice refused tens of thousands of calls, where 0.7.0 signed them late.

## Looking for the trap

Three sets of 4-core machines ran side by side, with the builds in rotation. "Before" is the tree before [the mends to recovery](../votes-recover.md), and the other builds have those. The switches were:

| Switch | Does | Verdict |
|---|---|---|
| No hurry | Never asks every seat to vote at once | No effect showed above the hosts' noise. |
| Offload | A party hashes and signs outside its turn once steps wait 0.5 ms | The turn was less busy, but two more hops cost 25 ms just when cores were short. Not kept. |
| Lenient | The window allows 83 ms more | With a starved survivor, 8% were in time against 24%. Not kept. |
| **Thrift** | A signed retry earns the SDK no further retries, while first tries are being refused | **Kept** |

The last three are in [a patch](votes-on-separate-machines.patch).

| Set | Build | V, µs | Most withheld from a signer; a load machine | Worst 10 s | Each fixed 10 s, % | Median, ms | Never signed | Cost, V |
|---|---|---|---|---|---|---|---|---|
| A | Before | 62 | 4%; 28% | 15.2% | 80 87 56 24 20 17 39 | 262 | 353 | 5.7 |
| B | Recovery, part | 61 | 40%; 3% | 12.1% | 98 98 99 100 28 21 83 | 154 | 192 | 5.1 |
| C | Recovery, part; no hurry | 71 | 15%; 9% | 22.6% | 99 98 98 100 38 68 97 | 147 | 0 | 4.2 |
| A | Recovery, part | 65 | 10%; 52% | 14.7% | 95 71 31 75 29 18 30 | 252 | 33,323 | 5.5 |
| B | Recovery, part; no hurry | 64 | 8%; 7% | 94.9% | 99 95 98 100 97 97 99 | 139 | 0 | 4.5 |
| C | Before | 66 | 13%; 12% | 23.5% | 99 23 28 88 97 97 99 | 158 | 99,010 | 4.6 |
| A | Before | 67 | 31%; 25% | 13.4% | 58 15 18 24 19 18 23 | 381 | 202,383 | 6.3 |
| C | 0.7.0 | 70 | 5%; 11% | 76.2% | 100 83 78 100 97 96 99 | 164 | 37 | 4.0 |
| A | Recovery; offload, no hurry | 65 | 31%; 28% | 12.4% | 72 28 51 22 13 20 18 | 332 | 33,729 | 6.1 |
| B | Recovery | 68 | 22%; 20% | 17.3% | 99 18 47 99 96 99 97 | 158 | 174,671 | 4.8 |
| C | Recovery; offload | 71 | 20%; 25% | 36.1% | 99 75 36 85 97 97 90 | 168 | 3,428 | 4.3 |
| A | Recovery; offload | 64 | 21%; 17% | 24.5% | 98 27 37 98 41 27 69 | 225 | 81,816 | 5.3 |
| C | Recovery | 69 | 6%; 4% | 26.5% | 99 27 29 77 98 97 99 | 162 | 84,651 | 4.5 |
| A | Recovery | 65 | 18%; 18% | 16.2% | 99 19 49 99 94 84 94 | 172 | 153,605 | 4.8 |
| C | Recovery; offload, no hurry | 74 | 4%; 19% | 93.2% | 100 93 99 100 99 99 98 | 129 | 0 | 3.5 |
| A | 0.7.0 | 63 | 14%; 16% | 1.9% | 99 90 73 80 23 7 16 | 238 | 2 | 5.1 |
| B | 0.7.0 | 66 | 35%; 51% | 0.2% | 61 1 9 27 10 8 29 | 492 | 172,732 | 6.0 |
| C | 0.7.0 | 72 | 17%; 8% | 1.2% | 97 1 15 39 94 89 90 | 221 | 122,847 | 4.6 |
| A | Thrift, offload | 64 | 9%; 11% | 48.6% | 100 83 48 90 72 90 84 | 186 | 7,147 | 5.0 |
| B | Thrift, offload, lenient | 66 | 33%; 22% | 24.0% | 99 94 71 66 38 35 72 | 203 | 2,295 | 5.0 |
| C | Thrift, offload | 70 | 36%; 27% | 36.6% | 89 45 57 76 60 43 94 | 211 | 21,589 | 4.9 |
| B | Thrift | 67 | 40%; 16% | 17.3% | 84 44 75 97 34 34 96 | 197 | 55,034 | 4.9 |
| C | Thrift, lenient | 71 | 2%; 31% | 89.1% | 100 97 89 99 97 97 100 | 133 | 0 | 4.0 |
| A | Thrift, lenient | 63 | 20%; 28% | 4.9% | 98 8 12 12 9 15 53 | 340 | 94,437 | 6.0 |
| B | Thrift, lenient | 66 | 37%; 4% | 6.8% | 94 83 14 52 17 21 98 | 227 | 7,838 | 5.0 |
| C | Thrift | 69 | 33%; 21% | 29.3% | 99 96 98 99 95 33 99 | 139 | 0 | 4.1 |

Four more gave no verdict, all through our scripts: one had no build, two began before their pools were full, and one was cut off by the next. One round was stopped before its load. No signature was invalid, and no ID had two. Many of the collapsed runs failed `none_lost` or `answer_ms`, as in the first runs.

**The cell has two stable states with three down.** In one run on quiet hosts, the second fault left each survivor at 1.9 cores for 30,000 a second, with a median of 145 ms. The first had tipped it within a second into 3.0 cores for 24,000, where it stayed until the return. 25,000 tries a second were then refused. A refused try cost about as much as a signed one, since each SDK now sent small messages to all four coordinators. A signed retry earned 1.5 more, so the SDK's budget never ran out.

We cut the time with three down into slices of two seconds:

| Most withheld from a survivor | Slices under 90% in time: before | With the mends to recovery | With thrift too, and no offloading |
|---|---|---|---|
| Under 8% | 7 of 15 | 3 of 13 | 0 of 16 |
| Over 20% | 1 of 1 | 7 of 7 | 17 of 17 |

So thrift may end the trap on quiet hosts, though slices of one fault are not independent. **Nothing helped once a survivor lost a fifth of its CPU.** We had taken the idle quarter of the cores for room. But four of these cores verified only 2.9 to 3.4 times as fast as one, and a party's CPU for a signature rose from 26 to 40 µs as the machine filled.

## In turns with 0.7.0

Three new sets each ran both builds once, the new one with the probe.

| Set | Build | V, µs | Most withheld from a signer; a load machine | Worst 10 s | Each fixed 10 s, % | Median, ms | Never signed | Cost, V |
|---|---|---|---|---|---|---|---|---|
| A | 0.7.0 | 60 | 49%; 36% | 0.6% | 96 9 11 84 27 10 81 | 279 | 124,424 | 5.2 |
| B | 229d00c2 | 55 | 36%; 9% | 19.9% | 94 27 42 92 26 32 95 | 215 | 101,693 | 5.7 |
| C | 0.7.0 | 59 | 14%; 25% | 2.3% | 87 3 54 98 84 94 88 | 209 | 26,928 | 4.9 |
| A | 229d00c2 | 59 | 48%; 33% | 25.0% | 79 26 41 95 41 46 96 | 215 | 62,130 | 5.1 |
| B | 0.7.0 | 55 | 22%; 5% | 1.6% | 99 3 15 85 88 93 99 | 199 | 138,389 | 5.5 |
| C | 229d00c2 | 60 | 22%; 29% | 32.8% | 99 33 60 96 97 95 92 | 156 | 70,527 | 4.8 |

**All six miss the bar of 99%.** Every one collapsed at its first fault, and in every one some signer lost at least 14% of its CPU. The new build kept 20 to 33% in time where 0.7.0 kept 1 to 2%. Thrift did not end set C's collapse, in which the worst survivor had 14% withheld. No signature was invalid, and no ID had two. Two runs of 0.7.0 failed `none_lost`, and two of each build failed `answer_ms`.

So the slower recovery that one host showed was real, and [has been mended](../votes-recover.md). On separate machines a return costs little unless the survivors are already nearly full. No run of any build met the bar. The best kept 94.9% in its worst 10 s.

**Eight signatures stay unchecked.** In 16 collapsed runs, some signatures from around a power loss were refused when they were asked for again at the load's rate. Asked for a few at a time, all were given but five in one run of "Before", and three in one of 0.7.0. The harness asks calmly only once, and kept no record of those last refusals. The late refusals that it did keep were all `retry`. So they are not known to be lost, nor shown to be safe. We [later found](../bugs/harness-asks-only-once-more.md) that the cluster was not calm at that asking, and that such signatures come when the harness goes on asking.
