# Runs of the independent checker

## After the last fixes

**At the peak,** at 5d66f4e2, on a 32-core machine of its own. The run as written was ended after 840 s, while it was still judging, so it has no verdict. With `-duration 1m` it kept 44 promises and broke 7, and 9 had no case. The host withheld 83 s of CPU. All seven are about time, and allow 1% to miss.

| Broken | Windows | The worst |
|---|---|---|
| `250-ms` | 2 of 134 | 2.0% late, at the start from idle, when the machine stalled for 310 ms |
| `sdk-250-ms` | 4 of 65 | 20.9%, likewise. From the first fault on, 48 first tries missed. |
| `repeats-250-ms` | 4 of 127 | 23.6%, at the start |
| `sdk-retries-250-ms` | 12 of 66 | 15.2%, at the start |
| `retries-250-ms` | 12 of 134 | 15.2%, around the killing of four parties |
| `races-250-ms` | 11 of 65 | 1.7%, likewise |
| `abandoned-250-ms` | 10 of 59 | 1 of 6 |

None of 1,458,504 SDK calls was left unsigned, and 17,937 took over a second.

**Untimed,** at bf0c07f3. A model tester that wrote none of the fixes recorded 2.2 million calls about 261,349 IDs, with a client and checker of its own, under kills, stops, pauses, cuts, forks and old disks. No ID had two signatures, no R served two IDs, and no `never_signed` was false. Signatures were lost only where six or seven disks were put back or forked. A client that used a stream's offers without waiting for `synced` lost 26 of 5,253 in a minute of kills, and one that waited lost none.

It found [two](../bugs/reset-seat-passes-for-ended.md) [bugs](../bugs/stored-comes-before-answer.md). Some answers after races with cancels were not traced: 4 IDs got `never_signed` after `outcome_unknown`, and 32 got `not_found` after it. Its data was on a tmpfs, so it shows nothing about power cuts.

## At the peak, on 8-core machines

Commit 844ab99 ran on seven 8-core machines in three sites, with 1,500-byte packets, 0.1% loss and nine faults, slow machines among them. The clients used 5.06 million IDs.

Every untimed check was kept. No nonce was reused in 20.4 million shares, no signature was lost, and parties with old disks waited. None of the 4.35 million SDK calls that had an ID to themselves went unsigned or took over a second.

| Calls | Missed 250 ms | Share |
|---|---|---|
| SDK, first tries | 31,064 of 4,387,226 | 0.71% |
| SDK, retries | 1,270 of 95,879 | 1.3% |
| JSON, first tries | 261 of 245,174 | 0.11% |
| JSON, retries | 133 of 70,404 | 0.19% |

Timed checks broke. The worst windows at the three sites missed 2.9, 3.7 and 8.3% of SDK calls, while three machines were stopped or frozen. Racing calls and lookups of abandoned calls missed 250 ms, and so did repeats at one site. `ready-true` broke in 1 of about 750 cases.

0.3.0 missed 24% in [its run](#at-the-peak-on-starved-machines), but on 4-core machines, so the two do not show what the code alone gained.

At 90c7ca7 the untimed checks ran again on one machine, with `-seed 7 -duration 2m -rate 300`. They kept 37 promises over 43,307 IDs and broke none; nine had no case.

A reading of that commit then found two faults that the runs had missed. The fix for seed 3061 called an ID `cancelled` while seats out of reach could still sign another message under it. And the simulator's new rule for `message_dropped` excused any restart, however late, even with no signature. Both are mended, each with a test. A second reading had the rule tightened again, so that every signer must have ended within a second. It still does not tell a planned stop from a kill.

After the last change to the product, at 9be7a4d, the same command with seed 8 kept 40 promises over 40,820 IDs and broke none; seven had no case. Neither run judged time.

The same reading found the checker looser than the manual in three places, which remain. It allows `message_needed` for any signature made before a shortage of room, `short_retention` for ever after one, and `rolled_back` about any cell for 10 s after one is emptied.

## Custody and short room, on one machine

At "Follow the manual on lookups of cancelled IDs, dropped details and emptied cells", nine runs played every deck, with seed 1, 30 or 40 jobs a second and `-timed=false`, on a shared and busy machine. They signed 211,885 IDs and kept every untimed check. Each check had cases in some run: `stale-waits` 6, `policy` 1,903 and `revocation` 1,000.

Two new decks were first shown to fail on 0.3.0.

| Card | 0.3.0 | Now |
|---|---|---|
| `mute-and-crash-3`: the coordinators' messages stop arriving, and two seconds later they and three parties crash | 176 of 6,345 signatures were lost that today's manual says are kept | None |
| `crowd`: room for 80 s of signatures, and stamps of ten minutes | No stamp closed early, and signing stopped | Signing goes on |

Our first three cards for custody only crashed or froze the coordinators, and 0.3.0 passed them, because its SDK also handed over the last second's answers. Only a coordinator that lives on while its messages are lost tells the two apart. `moves-freely`, `restart-denies-none` and `stamp-lasts` have failed only on forged records.

The first runs, of 364785f, found four faults.

| Fault | What followed |
|---|---|
| With room short, all signing stopped if IDs were stamped at three gateways and signed through one. Two gateways passed for light users, so their stamps never closed. With one gateway's own stamps it went on. | Fixed. Both cases are cards. |
| A lookup of an ID that was cancelled halfway got `retry`, though no attempt could finish. | It now gets `cancelled`. |
| On a starved machine, all three gateways said within two seconds that they were too slow though their parties were not. This may explain the `ready-true` failures below. | Changed, so that a coordinator that is behind no longer passes for a quick one. We have not repeated that timed run. |
| While only some parties had dropped a result's details, a lookup got `message_needed` and not `message_dropped`. | The manual now says so, and the checker allows it while a `room` card is played. |

**Lookups of a call that its caller abandoned still miss the fourth promise.** In a calm, 30 of 359 were late or got `retry`. The four signers hold shares that the caller may yet hand over, so the answer waits until they rebuild the signature, about three seconds later. Commit 29742fd had dropped these lookups from `repeats-250-ms`, and racing calls from `retries-250-ms`, though the manual exempts neither. They are now judged by themselves, as `abandoned-250-ms` and `races-250-ms`.

The checker was wrong three times.

- It called `short_retention` false once the room was back. That alarm rightly stands until the deleted signatures would have expired.
- It called `rolled_back` false when a cell returned with empty disks. Coordinators now notice that, so the check demands the alarm.
- It read the journals' lengths just after waking the parties, when status seems to leave them out, and then demanded no alarm. One run of `restore-7` had no case. It now waits until status lists all seven.

## At the peak, on starved machines

One run of b871534 on seven 4-core machines in three sites, with 1,500-byte packets, 0.1% loss and CUBIC. Three checkers sent 30,000 SDK calls and 600 JSON jobs a second for 160 s, and 4.6 million IDs were signed. The faults came in turn: a slow machine, a lossy one, three stopped, three frozen, three without power, one rolled back, a site cut off, and all gateways stopped.

The hosts were short of CPU. One checker's machine lost 13% of its time to them, and 25% in the first half minute. We also ran the simulator on 64 more cores from about the 70th second, which may have shared those hosts.

| Check | Result |
|---|---|
| No nonce signs twice | Kept in 19.2 million shares |
| Valid, one signature for an ID, none after `never_signed`, one key for a label, results outlive their stamp | Kept. The manual allowed the loss of 164,465 signatures, and none was lost. |
| 250 ms | **Broken in nearly every window.** 24% of SDK calls missed, and 28% of their retries; 4.7% of JSON calls, and 4.9% of their retries. The worst 10 s missed 84%. |
| An answer within a second | **Broken** for 1,103 of 10.5 million calls. Those that we read were the SDK's lookups of an unfinished request, which it repeats for up to 5 s. |
| `ready-true` | **Broken** in 121 of 727 probes. Those that we read were gateways that called themselves unready before any fault. We did not trace it. |
| `results-kept` | **Broken** once: a lookup by ID alone got `message_needed` just after all gateways had restarted. We did not trace it. |
| `heals`, `recovery` | **Broken** for 928 keys and one gateway. The faults ran 34 s late, so the last one, a stop of all parties, fell into the closing sweep. That is the likely cause. |

Most misses came while three machines were away, and were refusals that named an overload or a slow party. The run of 0.2.0 below missed 0.38%, but on other hosts and with other faults, so this does not say which release is better.

On one machine, at 50 jobs a second and untimed, three runs of the same commit signed 66,529 IDs and kept every check but one case of `results-kept`. A seat that had met another message kept no copy of the result, so wiping three others left too few to vouch for it. We blamed the checker at first, but it was [a bug](../bugs/raced-result-has-few-copies.md). No run of this commit had a case of `stale-waits`, `policy` or `revocation`.

## With cancels and closed stamps

These runs are of the commit "Make recovery cheap for a party that has no time to spare" and its ancestors of the half hour before. They shared an overloaded machine, so all have `-timed=false`, and 30 to 100 jobs a second. Each keeps every untimed promise, once [the checker's own errors](independent-check.md#closed-stamps-cancels-and-cells) were mended.

| Decks | Seeds | IDs signed | Losses that the manual allowed | Of those, lost |
|---|---|---|---|---|
| `stops` | 1 to 5 | 275,596 | 512 | 0 |
| `nodes` | 1, 2 | 19,344 | 7,703 | 1,542 |
| `network`; with `operator`; `operator` | 7; 3; 2 | 29,781 | 8,340 | 856 |
| `cells` | 2, 3 | 43,199 | 18,501 | 18,466 |

No other signature was lost. The last row's are of cells that were emptied or crashed whole.

## Seven machines in three sites

At `b989a29`, one run keeps every safety promise that it checks and **still breaks the fourth promise**, about as much as `9c29bc9` did. Each commit ran once, with the same sites, load, faults and seeds, but not always on the same virtual machines.

Seven 4-core machines each held a party and a gateway, in sites of three, two and two. Round trips were 20, 50 and 70 ms, with 1,500-byte packets, 0.1% loss and BBR. For 295 s, an 8-core machine at each site sent 10,000 SDK calls a second over 60,000 keys, with 2% retries, and 200 JSON jobs a second, which also made keys. The SDK's `Failover` was 120 ms. The faults were kills, pauses, rollbacks, wipes, forks, partitions, slow disks and power cuts, one of them silent and one of all seven.

| | `d12e51a` | `d89950f` | `9c29bc9` | `b989a29` |
|---|---|---|---|---|
| IDs signed | 8.72 million | 8.85 million | 8.95 million | 8.95 million |
| `nonce-once`, over the exports of 19 disks | kept; 52.7 million lines | kept; 54.7 million, with messages compared too | kept; 53.6 million, likewise | kept; 52.9 million, likewise |
| `valid`, `fresh-r`, `one-signature`, `one-message`, `no-hang` | kept | kept | kept | kept |
| `results-kept` | 8 fail, by [the checker's error](independent-check.md#where-the-checker-was-wrong) | kept | kept | kept |
| Other untimed checks that had cases | kept | kept | kept | kept |
| `recovery`, `keys-found`, `ready-true` | **broken** | kept | kept | kept |
| `sdk-250-ms`: windows over 1% | **204 of 887** | **582 of 888** | **82 of 887** | **121 of 887** |
| `250-ms`: windows over 1% | **148 of 925** | **631 of 949** | **200 of 923** | **189 of 921** |
| `repeats-250-ms`: windows over 1% | **521 of 806** | **752 of 826** | **601 of 782** | **648 of 803** |
| `slow-disk`: SDK calls missed, by site | **47 to 49%** | **3.7 to 7.3%** | under 1%, but **3.6 and 4.8% of JSON calls** at two sites | **1.1% at one site, and 1.1 to 6.3% of JSON calls** |
| `one-second` | kept | **6 of 3.36 million fail at one site** | kept | kept |
| SDK calls missed in all | 3.9% | 3.3% | 0.43% | 0.38% |
| Repeats missed, by site | 1.6, 0.7, 2.2% | 6.4, 5.3, 8.4% | 2.4, 1.4, 2.6% | 2.6, 1.6, 2.5% |
| Median SDK call, by site | 54, 56, 86 ms | 108, 110, 123 ms | 82, 77, 90 ms | 81, 74, 85 ms |
| Clients' machines busy | 20 to 26% | 32 to 35% | 23 to 29% | 24 to 30% |

| SDK calls late or refused, at the worst-hit site | `d12e51a` | `d89950f` | `9c29bc9` | `b989a29` |
|---|---|---|---|---|
| Two disks at 20 operations a second, and three other parties killed | 91,451 | 18,854 | 1,094 | 2,113 |
| A site is cut off | 8,256 | 14,379 | 3,320 | 1,475 |
| A site's machines go silent, lose power and return | 7,194 | 15,532 | 3,997 | 1,649 |
| A site's machines lose power | 3,348 | 12,462 | 2,660 | 772 |
| Three machines pause | 2,563 | 11,706 | 1,238 | 3,281 |
| All seven return from a power cut | 1,560 | 22,269 | 53, of only 6,324 owed | 114 |

A window of 10 s allows 1,000. At `b989a29` the worst window misses 3.3% of SDK calls, 8.5% of JSON calls and 15% of repeats. When their coordinator failed or was cut off, some 260 calls at a site got `retry` for their whole 2 s, because a party that knew how the first try ended was unreachable.

Against `9c29bc9`, fewer SDK calls miss, but more of their windows do. The pause and the slow disks cost more. The three site failures cost less, but at `9c29bc9` about 3,300 misses in each of the second and third rows came with a stall of the client's own machine. JSON calls and repeats are still worse than at `d12e51a`. One run of each commit cannot tell machines from code, so it shows neither gain nor harm from the fix in `b989a29`.

Three things limit the comparison:

- The faults made from outside ran up to 7 s late at `b989a29`, and 11 s at `9c29bc9`. In that earlier run the disks were slow for 25 s and not 18, one rollback came just before its partition and not within it, and the last row's service was owed for only 0.6 s.
- In the last two runs the machines had already run other loads.
- Since `26edd0c`, a stall of over 250 ms excuses some refusals in the untimed checks. Neither of those runs had such a stall.

Runs on one machine cover what the seven cannot, and were not repeated at `b989a29`. Each has `-rate 100 -pool 20000 -timed=false`, and keeps every check that had cases, `audit` and `no-leak` among them.

| Flags | IDs signed at `d89950f` | At `9c29bc9` | Cases in the later run |
|---|---|---|---|
| `-seed 1 -duration 1m` | 7,140 | left to CI | |
| `-seed 2 -duration 62s -decks operator -faults 'old-policy\|revoke\|child\|squeeze'` | 12,600 | 12,036 | `policy` 1,903, `revocation` 1,000, `retention` 19 |
| `-seed 3 -duration 30s -decks network -faults restore-3-apart` | 4,306 | 4,306 | `stale-waits` 9 |

None judges `gentle-restart`, and [some promises](independent-check.md#not-checked) lie outside the checker.

On one overloaded machine, seeds 4, 5 and 6 at `06c48aa` broke `stamp-given`, and seed 4 `bad-input` once: a coordinator lost its parties with no fault in play, and the checker itself stalled for half a second. Seed 2 with `-decks operator` broke `policy` with [a wrong refusal](independent-check.md#separate-machines), and keeps it at `21605af`, after the fix.

## One machine, with 30 s windows

Commit `0270032` keeps every untimed promise in 22 runs, with 602 faults, 21.5 million signed IDs and 86.2 million shares. Nineteen runs keep the timed ones too, and three do not.

Each command ran once, on a 32-core AMD EPYC virtual machine with Go 1.26.8. `taskset` held cluster and clients to the cores shown. Runs on fewer than 24 cores ran side by side, and a long load ran on eight further cores. All shared one disk. "Missed" adds up the three 250 ms checks, and the worst window is that of any of them; its limit is 1%.

| Shorthand | Flags |
|---|---|
| `PEAK` | `-sdk-rate 30000 -keys 60000 -pool 5000000`, which takes 7 minutes and 20 GB of disk |
| `HIGH` | `-sdk-rate 10000 -keys 2000 -pool 5000000` |
| `SHORT` | `-sdk-rate 2000 -duration 3m` |

| Flags | Cores | IDs signed | Missed | Worst window | Broken |
|---|---|---|---|---|---|
| `PEAK` | 24 | 7,131,803 | 178 of 5,386,993 | 0.28% | none |
| `PEAK -decks network,operator -seed 7 -duration 3m` | 24 | 5,770,043 | 2,268 of 4,981,683 | 0.33% | none |
| `-seed 1` | 4 | 87,199 | 2 of 60,697 | 0.11% | none |
| `-seed 2` | 4 | 89,535 | 2 of 61,517 | 0.21% | none |
| `-seed 3` | 4 | 87,697 | 2 of 62,059 | 0.16% | none |
| `-seed 4` | 4 | 87,827 | 2 of 59,930 | 0.03% | none |
| `-seed 5` | 4 | 89,430 | 2 of 67,151 | 0.06% | none |
| `-seed 6` | 4 | 87,886 | 6 of 63,063 | 0.24% | none |
| `-seed 5` | 2 | 90,607 | 165 of 69,847 | 3.30% | **`repeats-250-ms`** |
| `-decks network,operator -sdk-rate 2000 -seed 7` | 4 | 609,686 | 9 of 533,323 | 0.12% | none |
| `-decks network,operator -sdk-rate 2000 -seed 8` | 4 | 589,362 | 87 of 471,230 | 0.22% | none |
| `-decks nodes,network,operator -sdk-rate 2000 -seed 7` | 4 | 589,484 | 24 of 461,777 | 0.18% | none |
| `-decks nodes,network,operator -sdk-rate 2000 -seed 8` | 4 | 612,936 | 63 of 451,370 | 0.38% | **`one-second`** |
| `SHORT -decks network -faults one-lane` | 4 | 449,704 | 8 of 338,325 | 0.30% | none |
| `SHORT -decks network -faults split-parties` | 4 | 449,721 | 2 of 338,497 | 0.01% | none |
| `SHORT -decks network -faults isolate-3` | 4 | 441,483 | 6 of 335,504 | 0.02% | none |
| `SHORT -decks network -faults 'blinker\|split-sites'` | 4 | 442,844 | 2 of 331,343 | 0.00% | none |
| `SHORT -faults 'pause-3\|pause-coord\|fork-3\|swap'` | 4 | 467,953 | 87 of 417,745 | 0.13% | none |
| `SHORT -decks network,operator -faults 'damage\|trade\|backup\|old-policy\|apart' -seed 14` | 4 | 436,402 | 69 of 381,252 | 0.21% | **`one-second`** |
| `SHORT -faults 'fork\|pause-[47]' -seed 13` | 4 | 432,948 | 43 of 273,951 | 0.30% | none |
| `HIGH -faults kill-coordinator-and-3 -duration 3m` | 12 | 1,944,985 | 16 of 1,498,566 | 0.02% | none |
| `HIGH -faults 'kill-everything\|pause-4' -duration 45s -seed 3` | 12 | 466,628 | 0 of 264,244 | 0.00% | none |

In the two peak runs, the p99 of SDK requests that were owed service is 40 and 42 ms.

The three failures come within seconds of four or more parties starting, on two or four cores that are nearly full. Their cause is [not established](independent-check.md#the-repeat).

- **`repeats-250-ms`, seed 5 on two cores:** 4 of 25 windows are over the limit. After `wipe-4`, 62 of 1,881 repeats miss, and in the run's first window 26 of 1,473. The slowest takes 577 ms. New IDs reach 0.92% after `wipe-4`, just within their limit.
- **`one-second`, seed 14:** 3 of 574,196 calls get `retry` only after 1.05 to 1.08 s, just after `restore-backup`.
- **`one-second`, seed 8 with all decks:** 1 of 803,741 calls gets `retry` after 1.008 s, just after `restore-7`.

These stay within their limits:

- When `split-sites` begins at the peak, about 2,250 SDK calls take about 0.4 s, and one gets `retry` for its whole 2 s. In the run with seed 8 and all decks, 20 calls get `retry` in the same way.
- `kill-coordinator-and-3` at the peak leaves 122 requests at `outcome_unknown`, of 5.2 million in the run.

One run of a command is one sample, and the same seed can pass once and fail the next time. A pass therefore does not show that a command always passes.

No run lasts as long as a stamp. Tried with curl on an idle dev cluster, one stamp signs new IDs after 570 s and gives `outcome_unknown` after 600 s, while its signed ID still gives the same signature.
