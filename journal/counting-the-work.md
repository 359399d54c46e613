# Counting the work of a round

**Stands.** The code is in `internal/party/spend`.

## The problem

The peak cost 2.37 V against a bar of 1.7, and 1,000 signatures a second cost 23 to 34 V against 23. We counted what one round of
batches does, in the hope of a structural gain. **There was one for a quiet cluster. At the peak we found only 2%, and three of the
four bars are still missed.**

All figures are from 16 cores of a shared AMD guest with AVX-512, on loopback with datagrams of up to 59,900 bytes, unless they say
otherwise. Other work ran on its other 16 cores. Small changes were settled by odd nodes against even ones in one run ([cpu.md](cpu.md)).

## The count

This is one round of 16 ms at the peak, which is 480 signatures, in 0.3.0. It comes from `perf`'s trace of system calls.

| In a round | A signer | Another party | A coordinator |
|---|---|---|---|
| Sleeps | 16.5 | 6.2 | 11.8 |
| Datagram sends | 24.8 | 12.6 | 12.4 |
| Of those, what signing needs | 10 | 0 | 8 |
| `epoll_wait` | 35 | 15 | 40 |
| Syncs | 1.4 | 0.2 | 0 |
| Syncs at 1,000 a second | 3.0 | 0.3 | 0 |

The other sends are questions and findings for the 2% of retries, heartbeats, results for the parties that did not sign, and
acknowledgements. Results already reach those parties in lumps of four batches.

## What was kept

| Change | Its own gain |
|---|---|
| Below 5,000 shares a second, a batch on the beat waits for the others that are due | Signers 12% less at 1,000/s |
| A coordinator whose last beat went unused sends its next new call on the next beat, and not at once | Signers from 163 to 134 ms of CPU a second at 1,000/s, in whole runs. The median rose by 0.6 ms. |
| Only a gathering's first job sets the pace, and its jobs are cut evenly | Signers 0.7 and 2.2% less at the peak |
| The runtime's periodic timers fall on multiples of 48 ms | Coordinators 2.5 and 3.2% less at 1,000/s. That included the API's tick of 25 ms, which was then left as it was, so the gain is smaller. |
| The lazy sockets' timer rings only after 10 ms with no other wake, and only the dialer sends keep-alives | Signers 4% less at 1,000/s, and 0.9 and 2.3% at the peak. The two were not timed apart. |
| Public digests are reduced by the form of the group's order | 55 ns for 175, nine times a signature: about 1% |
| **All together, at the peak** | Signers 2.6 and 4.1% less; the other parties 3 and 6% more; coordinators no change |

The last row also has the faster heartbeats that came in meanwhile. At 1,000 a second those cost a party that does not sign a tenth more.

The pace of curve work used to count the time that a job queued. So a small job seemed slow, the next was made smaller, and at the
peak nearly every batch had a job of its own. The merging of [batching.md](batching.md) had quietly stopped working.

Callers that wait for each answer are no slower. These are calls a second by JSON, over seven coordinators, in two runs of each build.

| Callers | 0.3.0 | Now |
|---|---|---|
| 1, 4 and 16, each with one coordinator | 511, 2,013, 4,924; 510, 1,978, 5,146 | 509, 1,968, 5,370; 487, 1,951, 5,369 |
| The same, taking the coordinators in rotation | 684, 488, 1,027; 692, 490, 1,021 | 812, 493, 1,023; 719, 493, 1,021 |

The second row shows an older weakness. A coordinator cannot see that a call follows another coordinator's answer, so it takes four such callers for an open load.

## What failed

| Attempt | Measured | Why it went |
|---|---|---|
| Keeping to the beat at any rate | Four callers in rotation fell from 490 to 428 calls a second | It now starts at one and a half calls in a beat. |
| One punctual batch makes a coordinator count as on the beat | The simulator's `jitter` case missed its bar on 15 of 96 seeds, against 7 before, and on two of the ten that are judged | It now takes a run of them. That gave 13 of 96, so it was not the cure. Changes to hedging and heartbeats that landed next were: with them none of 64 seeds misses, with or without gathering. |
| After a wake, read the sockets only every 0.7 or 2 ms | At 2 ms a coordinator slept a quarter less, and saved 2%. The parties that do not sign cost 5% more. | We had taken wakes for the largest cost. They are not. |
| Results never wake a party | Signers 2% less, and the others 5% | A held question could wait 48 ms, and the window would take that for a queue. |
| The lazy sockets' timer on a grid of 8 ms | Signers 3% more | They stop dozing sooner. |
| Under load too, wait only for the coordinators that are due | Nothing, on loopback or across three sites | |
| Prefetch a session's cipher objects for each packet | Nothing | The samples that pointed there are probably cold code, and not cold data. |
| A heap in huge pages from the start | Signers 0.3 and 1.5% less | A fault may then compact memory. |
| Profile-guided optimisation, again | Signers 0 and 2% less | |
| Reducing digests with three of the library's products for five | 120 to 155 ns for 145 | |
| Each process confined to one or two cores | Parties 5 to 7% less, and coordinators 14%, in one run | It only undoes the sharing of one machine by fourteen nodes. So this bench overstates what separate machines pay for cold caches. |

## The table

Each cell has three runs of 10 s, in turns, with the harness's safety checks. The new build is "Keep to the beat only from one and a
half calls in each". V was 41 to 62 µs, and it moves more between runs than the builds differ. AVX2 is `GODEBUG=cpu.avx512f=off`.

| | Bar | `f6f2fef` | 0.3.0 | New |
|---|---|---|---|---|
| The peak, V | 1.7 | 1.97, 2.17, 2.10 | 2.21, 2.20, 2.09 | **1.85, 2.17, 2.02** |
| µs | | 106, 110, 119 | 104, 102, 110 | 105, 112, 116 |
| p99, ms | 35 | 27, 27, 29 | 28, 29, 28 | 28, 29, 30 |
| With AVX2, V | | 3.35, 3.23, 3.54 | | 3.06, 3.09, 3.02 |
| p99, ms | | 215, 47, 30 | | 37, 33, 31 |
| 100,000 a second, V | 1.35 | 1.62, 1.64, 1.69 | 1.65, 1.52, 1.68 | **1.57, 1.64, 1.60** |
| p99, ms | | 234, 125, 254 | over 250, 63, over 250 | 148, 73, 213 |
| 1,000 a second, V | 23 | 56.9, 55.2, 55.0 | 24.0, 24.6, 27.9 | **21.2, 23.02, 21.8** |
| p99, ms | | 9, 5, 7 | 22, 24, 31 | 22, 22, 22 |
| With AVX2, V | | 56.4, 54.6, 53.4 | | 20.1, 23.2, 24.9 |
| p99, ms | | 5, 7, 6 | | 22, 22, 22 |
| An 8-core signer, as a share of its cryptography | 65% | | 51, 53, 54% | **49, 52, 56%** |
| Shares a second | | | 493,000, 514,000, 543,000 | 510,000, 517,000, 570,000 |

The machine's load average was 13 to 20 during the peak's runs with AVX-512, and 24 to 117 for the other rows. So the runs at 100,000 a second
were short of cores, and three of the older builds' missed the promise. That row was not run with AVX2, which needs more cores still. Earlier
in the day the signer made 61 and 63%, with some of these changes. Its benchmark speaks today's wire, so it cannot drive `f6f2fef`.

The quiet cluster's cost hardly follows V: it was 1,030 to 1,230 µs throughout. So it meets its bar when V is over about 50 µs, and not on the quietest machines.

Across three sites with 1,500-byte packets the peak cost 2.3 to 2.6 V in six runs, before the last changes. There all seven parties sign, and batches come one site at a time.

## Why the peak misses

This is one profile of all fourteen processes at 2.07 V, with V at 56 µs. The bar is 95 µs.

| Work | µs a signature |
|---|---|
| Group commitments, with their hashes | 24.3 |
| New nonces, verifying, shares, and packing and summing points | 17.1 |
| Links: 6.3 for sealing and marks, 6.0 for system calls, and the rest bookkeeping | 17.2 |
| Sleeping and waking | 9.1 |
| Hashing and checking requests and results at the parties | 8.7 |
| Writing results | 7.3 |
| The public API | 6.4 |
| The journal | 2.7 |
| Verifying the stored results of retries | 1.4 |
| All other steps, decoding and the collector | 19.2 |
| **All**, of which allocation is 5.4 | **113** |

Outside the arithmetic, only the system call that sends and the scheduler's sleep are over 3% each. The bar needs a quarter off all of those rows at once.

Three things are left that we can put a figure on.

- **Retries are 2% of the calls and 8 to 11% of the CPU.** Without them the peak cost 107 and 115 µs, against 121 and 124. Rule 13 asks all seven seats about
  each. Asking the four members first, in the packet that carries the batch, would by count save a third of that. It needs a change to the rule, and costs a round trip when a member is down.
- **Sealing results with GMAC in place of HMAC** would save about 1% at the peak and 2% of a saturated signer. It needs a new stored format.
- **One universal hash for both a packet's seal and a message's mark** would save about 1.5%. It needs a new wire version.
