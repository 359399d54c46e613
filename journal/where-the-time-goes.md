# Where the time goes

**Stands.** Make a new table before choosing what to speed up, and after each big change.

The main job at full size is `workloads/network/machines-lose-power.json`: 30,000 calls a second through the SDK, 60,000 keys and full pools. Seven 4-core machines each run a party and a coordinator. Sites a, b and c are 20, 50 and 70 ms apart, and each has an 8-core machine for a third of the callers. Packets have 1,500 bytes, and 0.1% are lost.

The machines are virtual, on shared hosts. **Their traffic passes through tunnels that use their own cores,** so they have less room than real ones would. [The runs](runs/votes-on-separate-machines.md) has the others, and 8-core machines.

## How it is counted

- **The limit** is distance alone: one round among the four nearest parties that are up, and a trip to two disks. A call that the failure catches also loses its first round, and waits to hear of that. Votes cost one more round while all are up, which makes 40 / 40 / 100.
- **The least CPU** is 1.66 V a signature, by `oncesig-harness roofline`, where V is one `crypto/ed25519.Verify`. At 77 µs that is 3.8 of the 28 cores, or a quarter of the four machines that are left. So cores should not bind.
- **Phases** come from [a probe](where-the-time-goes.patch), which logs every batch's stages, and those of one call in 32 at its caller and its coordinator. Only spans on one clock are used. The member's rows are of the one that answered last. "Typical" is the mean of the middle fifth. Both it and the slowest 1% are of the calls that were signed within 5 s, and "never" is any other.
- **Cores** are from `/proc`, four times a second. About 8% went to interrupts and to measuring.

Without the probe, `oncesig-harness merge` gives each 10 s window's stages from the coordinators' histograms, and each machine's cores.

## Before: d7713af5

One run, with V = 77 µs. The columns are seconds 1 to 9, 9.5 to 11, 12 to 21, 22 to 26 and 60 to 70. A signature cost **5.2 V, three times the least.**

| | All up | The failure | Three down | The return | All back |
|---|---|---|---|---|---|
| **The limit,** ms at a / b / c | 20 / 20 / 50 | 125 / 135 / 205 | 70 / 90 / 120 | 70 / 90 / 120 | 20 / 20 / 50 |
| Half done, ms at a / b / c | 98 / 108 / 160 | 224 / 287 / 274 | 369 / 1553 / 313 | 303 / 1375 / 345 | 252 / 329 / 352 |
| 90% done, ms at a / b / c | 118 / 132 / 182 | 733 / 995 / 532 | never / never / 1263 | never / never / never | 467 / never / never |
| 99% done, ms at a / b / c | 138 / 162 / 211 | never / never / 979 | never / never / never | never / never / never | 1844 / never / never |
| In time | 100.0% | 49.3% | 26.9% | 20.3% | 29.4% |
| **A typical call; the slowest 1%, in ms** | **115; 208** | **234; 1581** | **289; 1971** | **306; 1994** | **292; 1967** |
| In the harness | 1; 1 | 2; 8 | 1; 2 | 3; 13 | 2; 1 |
| Failed tries, and pauses between them | 0; 1 | 3; 1252 | 6; 1660 | 3; 1659 | 13; 1659 |
| From the SDK to the coordinator and back | 26; 34 | 38; 57 | 41; 50 | 32; 45 | 31; 53 |
| At the door | 4; 5 | 7; 21 | 11; 12 | 13; 13 | 13; 16 |
| On a lane that failed | 0; 4 | 3; 0 | 1; 0 | 0; 0 | 0; 0 |
| Group commitments at the coordinator | 2; 2 | 4; 5 | 5; 5 | 4; 6 | 4; 5 |
| Spend out and shares back | 19; 55 | 51; 62 | 67; 61 | 79; 77 | 66; 61 |
| The last member checks and computes | 3; 3 | 4; 6 | 10; 10 | 16; 18 | 16; 18 |
| It waits for syncs and receipts | 23; 28 | 55; 86 | 84; 97 | 101; 90 | 75; 86 |
| Verifying | 2; 2 | 5; 5 | 5; 6 | 5; 4 | 4; 5 |
| Canvass, or questions | 0; 1 | 1; 0 | 0; 0 | 0; 26 | 2; 1 |
| Voting and storing | 35; 73 | 60; 80 | 56; 68 | 49; 43 | 66; 62 |
| **The live machines' cores, in %** |  |  |  |  |  |
| Computing: party | 16 | 17 | 20 | 21 | 20 |
| Computing: coordinator | 10 | 11 | 15 | 13 | 12 |
| Their system calls: sockets, syncs, wakes | 8 | 9 | 11 | 10 | 9 |
| Sending: the tunnel | 11 | 11 | 13 | 13 | 12 |
| Idle for the disk | 2 | 2 | 1 | 1 | 2 |
| Idle for callers, peers or the turn | 39 | 38 | 25 | 26 | 24 |
| Withheld: mean; the worst machine | 5; 9 | 5; 12 | 6; 15 | 6; 13 | 12; 35 |
| **% of the time** that some thread waited for a core | 31 | 37 | 52 | 49 | 50 |
| That a disk was busy | 19 | 19 | 19 | 19 | 22 |
| That the busiest party's turn was taken | 45 | 50 | 73 | 82 | 90 |

### Why the last were last

| When | Who | Why |
|---|---|---|
| All up | 98% are at site c | Distance. Its two rounds take 100 ms, and its slowest calls took a lane with a member 70 ms away. |
| The failure | Calls that moved to the one coordinator left at c | They were refused there, and sent again. |
| Three down, and after | Any site's | **Waiting for others:** they were refused as overload, while a quarter of the cores were idle. Two thirds of their batches waited last for two parties. One had 15% of its CPU withheld, and the other only 2%. |

**The parties waited for their own turn, and not for disks.** We first took the idle cores for room, but four of these do the work of about three, so the machines were nearly full. A party runs its steps one at a time. With three down the turn was taken 48 to 73% of the time, and two to seven steps waited for it on average. Its holder also waits for a core, behind jobs, the coordinator and the tunnel. A batch from the same machine lay 8 ms before the party took it, and 28 at the 90th percentile. A 2 ms sync was noticed after 14 and 47 ms. A call makes about five such hops, so the round that distance puts at 70 ms took 160.

**Then it fed on itself.** The coordinators took that for overload, and refused 21,700 tries a second while they signed 24,000. The SDK sent those again, which raised a coordinator's CPU from 0.46 to 0.83 of a core. With all seven back, 17,500 a second were still refused, while parties remade 35,000 nonces a second and copied signatures. 67,000 IDs ended in doubt.

**Even when calm,** 26 ms of a typical call pass between an SDK and a coordinator on the same site. That is batching and paced reading, and it is the largest part that distance does not explain.

## After: 229d00c2

It has [the mends to recovery](votes-recover.md), and an SDK that holds its retries back while first tries are refused. It also sent a shared-out load to [near lanes first](near-lanes-first.md), which is now done only above 42,000 a second. This is the best of three runs, on other machines, with V = 60 µs. A signature cost **4.8 V.** The columns are seconds 1 to 9, and then the second fault: 41.5 to 43, 44 to 53, 54 to 58 and 60 to 70. The last column is seconds 12 to 21, where the cell still collapsed.

| | All up | The failure | Three down | The return | All back | Three down, first fault |
|---|---|---|---|---|---|---|
| **The limit,** ms at a / b / c | 20 / 20 / 50 | 125 / 135 / 205 | 70 / 90 / 120 | 70 / 90 / 120 | 20 / 20 / 50 | 70 / 90 / 120 |
| Half done, ms at a / b / c | 106 / 102 / 155 | 116 / 111 / 179 | 121 / 137 / 175 | 119 / 128 / 170 | 124 / 126 / 198 | 240 / 1816 / 307 |
| 90% done, ms at a / b / c | 142 / 132 / 177 | 181 / 262 / 309 | 140 / 153 / 194 | 150 / 162 / 202 | 194 / 193 / 282 | 554 / never / 1647 |
| 99% done, ms at a / b / c | 198 / 161 / 224 | 360 / 402 / 576 | 184 / 184 / 212 | 228 / 212 / 248 | 283 / 289 / 433 | never / never / never |
| In time | 100.0% | 86.2% | 99.8% | 99.6% | 92.0% | 35.9% |
| **A typical call; the slowest 1%, in ms** | **119; 224** | **152; 533** | **141; 238** | **135; 260** | **148; 431** | **264; 1977** |
| In the harness | 1; 17 | 1; 2 | 1; 2 | 1; 1 | 1; 135 | 3; 2 |
| Failed tries, and pauses between them | 0; 1 | 0; 175 | 0; 0 | 0; 0 | 0; 3 | 1; 1675 |
| From the SDK to the coordinator and back | 24; 39 | 22; 89 | 30; 56 | 26; 81 | 34; 38 | 31; 41 |
| At the door | 5; 6 | 5; 20 | 5; 9 | 5; 10 | 6; 14 | 11; 18 |
| On a lane that failed | 0; 4 | 1; 0 | 0; 17 | 0; 2 | 0; 18 | 0; 0 |
| Group commitments at the coordinator | 1; 2 | 1; 9 | 1; 2 | 2; 11 | 2; 11 | 4; 6 |
| Spend out and shares back | 22; 45 | 39; 41 | 37; 43 | 36; 43 | 23; 49 | 65; 80 |
| The last member checks and computes | 2; 3 | 3; 5 | 2; 2 | 3; 4 | 4; 4 | 10; 10 |
| It waits for syncs and receipts | 25; 36 | 37; 36 | 45; 44 | 38; 40 | 35; 53 | 89; 84 |
| Verifying | 1; 2 | 1; 11 | 1; 1 | 1; 8 | 2; 6 | 5; 10 |
| Canvass, or questions | 0; 3 | 1; 70 | 0; 6 | 0; 1 | 0; 40 | 0; 0 |
| Voting and storing | 37; 66 | 42; 76 | 18; 57 | 23; 57 | 41; 61 | 45; 51 |
| **The live machines' cores, in %** |  |  |  |  |  |  |
| Computing: party | 13 | 18 | 15 | 20 | 18 | 16 |
| Computing: coordinator | 8 | 9 | 10 | 9 | 10 | 13 |
| Their system calls: sockets, syncs, wakes | 8 | 8 | 7 | 10 | 9 | 10 |
| Sending: the tunnel | 10 | 12 | 11 | 12 | 12 | 12 |
| Idle for the disk | 2 | 2 | 2 | 2 | 2 | 2 |
| Idle for callers, peers or the turn | 41 | 36 | 46 | 33 | 29 | 32 |
| Withheld: mean; the worst machine | 9; 27 | 4; 20 | 1; 3 | 4; 17 | 10; 53 | 5; 14 |
| **% of the time** that some thread waited for a core | 30 | 38 | 27 | 41 | 45 | 44 |
| That a disk was busy | 21 | 19 | 13 | 19 | 24 | 17 |
| That the busiest party's turn was taken | 45 | 49 | 28 | 58 | 57 | 87 |

### Why the last were last

| When | Who | Why |
|---|---|---|
| All up | 81% are at site c | Distance, and then a slower machine: one had 27% of its CPU withheld |
| The failure | 93% are at c | The fault. They lost 175 ms on a dead coordinator, and 70 in the canvass at site b. |
| Three down, and the return | 61 to 71% are at c | Distance. Most of those use a coordinator at b, 50 ms away. |
| All back | 93% are at c | Slower machines: a signer there had 53% withheld, and the callers' own machine sent 135 ms late. |
| The first fault | 70% are at b | Waiting for others: 70% of their batches waited last for the far survivor, which had 14% withheld, and whose turn was taken 87% of the time. |

**With three down and no collapse, the median is within twice the limit** at every site, and 99.8% are in time. With all up it is three to five times the limit, which costs no promise.

## What stands in the way

1. **Too little room on four shared cores.** With three down, each survivor needs about two cores of the three that it really has. Once a host withholds a seventh of one machine, every hop through its party waits, the windows refuse, and refused tries cost as much as signed ones. [No switch that we tried](runs/votes-on-separate-machines.md#looking-for-the-trap) helped a starved survivor. It needs less CPU for each message: system calls and tunnels take nearly as much as both nodes' own code.
2. **A party's turn,** which also [stops a cell of 8-core signers](runs/cells-on-separate-machines.md#where-three-cells-stop) at 240,000 a second. Moving more work off it added hops, and lost more than it gained on a full machine.
3. **24 to 30 ms between an SDK and its coordinator,** and 5 at the door. Those waits buy larger messages, so shortening them would worsen the first point.
4. **The vote's round,** 37 ms of a typical call while all are up. It is the price of [leaving no ID in doubt](votes.md).

## On one machine, on the way to 0.9.0

One run of the same workload with callers at their sites, cut to 30 s with failures of 4 s, on 24 cores with AVX-512. The host withheld 0.2 cores, and V was 60 µs. The build, `eac74466`, had the first of [the changes for returns](returns.md), and not [those for failures](unlike-a-stall.md). A probe logged one call in four. No later traced run had a quiet host, so **there is no such table of the release itself**; [its runs](runs/speed-of-0.9.0.md) have only the totals.

| | All up | The failure | Three down | The return's first 1.5 s |
|---|---|---|---|---|
| **The limit,** ms at a / b / c | 40 / 40 / 100 | 125 / 135 / 205 | 70 / 90 / 120 | 70 / 90 / 120 |
| Half done | 73 / 73 / 132 | 123 / 137 / 225 | 103 / 124 / 155 | 116 / 136 / 175 |
| 90% done | 85 / 87 / 173 | 206 / 239 / 283 | 113 / 133 / 165 | 159 / 208 / 214 |
| 99% done | 101 / 105 / 199 | 258 / 304 / 370 | 129 / 148 / 179 | 206 / 281 / 270 |
| In time | 100% | 87% | 100% | 98.2% |
| **A typical call; the slowest 1%, in ms** | **78; 196** | **155; 387** | **120; 179** | **132; 280** |
| The harness and the SDK, out and back | 12; 12 | 10; 12 | 9; 15 | 18; 79 |
| Failed tries | 0; 0 | 9; 157 | 0; 1 | 1; 17 |
| At the door, or on a lane that failed | 2; 8 | 12; 22 | 2; 17 | 5; 11 |
| Computing | 3; 3 | 7; 9 | 4; 4 | 6; 16 |
| The lane's distance | 20; 68 | 70; 70 | 70; 70 | 47; 42 |
| In transit beyond that, or waiting for a step | 6; 28 | 12; 12 | 5; 10 | 17; 39 |
| Syncing the claim | 5; 5 | 6; 5 | 6; 7 | 7; 9 |
| The vote, and storing | 29; 71 | 30; 99 | 25; 56 | 31; 68 |

The nodes kept 7.9 cores busy, and the harness 7.7. Calls mostly wait for distance, and each site's median is within twice its limit. The last are the far site's: in calm, those that had strayed onto a lane of 70 ms; at the failure, those whose coordinator died after their shares were out.

### What stands in the way

**The failure** makes 1,100 to 1,400 calls late on a quiet host, as it did with 0.8.0. The coordinator acts about 20 ms after it could, and the backlog then takes 25 to 70 ms more than its distance: a megabyte is paced out in 15 ms, and each party's one step is 60 to 100% busy for 80 ms.

**A return to a starved host still collapses.** In one traced run the host withheld five of 24 cores. With three down, every call was in time. At the return:

| | Three down | 1 to 4 s after |
|---|---|---|
| The parties' cores | 3.7 | 6.4 to 7.3 |
| A batch | 100 calls | 45 to 66 |
| Signatures also proposed whole, each second | 0 | 10,000 to 24,000 |
| Calls on the old lane of 70 ms | All | 26 to 53%, though the near ones were stocked |
| The median | 155 ms | 280 to 530 ms |

So the return itself adds three quarters to the parties' work, and the delay then adds more. By reading, a queue has the load shared out among the lanes that are not young, of which the old one is one in three. We did not try keeping a cell on one lane for as long as its cores are short.
