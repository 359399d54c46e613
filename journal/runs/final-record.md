# The final record under faults

A model tester, who had written none of the code, recorded what clients sent and got back while nodes failed, and checked that against the promises. It used `test/promises`, and [the earlier recorder](approvals-tested.md) with [these additions](../cases/record-final.patch), whose `final.sh` has each run's flags. Everything ran on one 32-core EPYC.

**No answer was wrong, and no signature was lost unless every disk that held it was. The fourth promise was missed at the peak.**

| Finding | State |
|---|---|
| With three parties down, [one outbid request held its whole batch up](../bugs/outbid-row-holds-up-its-batch.md) for 300 ms | Fixed in `3a1cbd72` by the tester, and read by a second model. The peak ran before the fix, and [after it](#again-with-the-fix). |
| `/readyz` calls a coordinator too slow for up to about 2 s, mostly within 3 s of another node's fault or return: 99 of 10,969 probes | [Open, and not traced](../bugs/readyz-calls-a-sound-coordinator-slow.md). Two such runs logged no starved coordinator. In six runs, 41 of the 47 first tries that met such a moment were in time. |
| After all seven roll back and lose a key, listings of jobs get `retry` | That ended within 8 s of restoring a backup at one party, in both runs that tried it. |

## At the peak

Both runs are of `26e121f4`, on an otherwise idle machine, with 60,000 keys (Zipf), pools of five million, 2% retries and three gateways. Every link went through the checker's relays, which added no delay. Each ran once.

| | Request IDs | Half IDs and half jobs |
|---|---|---|
| Tool | `test/promises`, on the machine's disk | The recorder, with PostgreSQL and all disks in memory |
| Load | 30,000 a second through the SDK for 85 s, and 500 scenarios | 30,000 a second for 70 s, and 40 scenarios with thieves, freezes and listings. A tenth of the jobs needed an approver. |
| Faults | 13, close together: three parties killed, with a gateway or without, paused, cut off, rolled back or forked | Three killed, paused and cut off; a gateway and some parties killed; one rolled back; one forked |
| CPU that the host withheld during the load | 1 s | **79 s** |
| Signed | 2,626,175 IDs | 1,050,029 IDs and 1,049,970 jobs |
| Invalid, second or lost signatures | 0. The manual allowed the loss of 192,612. | 0, after a restart of every node |
| Repeated nonces | 0 in 10,586,970 shares | None found by `audit verify` |
| Late or refused | **1.2%** of SDK calls, 0.3% of JSON calls | **2.7%** of IDs, **5.1%** of jobs |
| In time in the worst 10 s (bar 99%) | **97.3%** of SDK calls, **96.1%** of JSON calls | **87.6%** of IDs, **74.9%** of jobs |
| Median and p99 | 37 and 320 ms through the SDK | 50 and 386 ms; 92 and 667 ms |

    promises -decks nodes,network -faults '^(kill-3|pause-3|restore-3|fork-3|kill-coordinator-and-3|split-sites)$' \
      -sdk-rate 30000 -rate 500 -keys 60000 -pool 5000000 -duration 80s -seed 7621

The first kept 46 checks, had no case of 13, and broke 6: `250-ms`, `sdk-250-ms`, `retries-250-ms`, `sdk-retries-250-ms`, `races-250-ms` and `unheard-true`. None of 1,846,659 SDK calls with an ID to themselves went unsigned or took a second. `unheard-true` broke in 205 of 8,221 cases. The three that were read named five or six parties while all were up, which we put down to their copying after restarts.

Its largest groups of misses were 1,400 to 1,900 calls at once, each of about 325 ms, while three parties were away. The second run's logs put that wait in `sync`, which led to the bug. The second run's worst window was around the rollback, with one party away, and has another cause. It may be the withheld CPU, or the recorder's export of that party's journal.

Two more of its rows broke. `audit find` gave no row. The recorder had dropped its error, but it asked for two million rows, and the command's limit is one million. It now lifts that. Three probes of `/readyz` failed just before the load, when the relays stalled for 0.8 s.

### Again, with the fix

Both ran once more on `f276d384`, with the same seeds. Again no answer was wrong, and no signature was lost.

| | Request IDs | Half IDs and half jobs |
|---|---|---|
| CPU that the host withheld | 1 s | 4 s |
| Signed | 2,618,526 IDs | 1,050,705 IDs and 1,049,293 jobs |
| In time in the worst 10 s (bar 99%) | 99.85% of SDK calls, 99.61% of JSON calls | **94.35%** of IDs, **93.14%** of jobs |
| Median and p99 | 35 and 67 ms through the SDK | 38 and 184 ms; 73 and 258 ms |

The first kept 49 checks, and found no repeated nonce in 10,518,062 shares. It broke three: `retries-250-ms` and `sdk-retries-250-ms`, whose worst windows had 98.3% and 97.8% in time, and `unheard-true`, in 213 of 8,520 cases.

In the second, over nine tenths of the misses came in two seconds, just after three paused parties had woken. **That is not traced.** `audit find` now gave a row for each of 1,959 signatures, and one probe of `/readyz` failed.

Four short runs followed. `only-four` and `all-btc` broke no row. `bursts` and `all-pg` failed six probes of `/readyz`, and one call about freezes took over a second.

### The fix, in turns

These were 23 s at 2,000 a second with three parties dead, on cores that two other clusters shared. They were too starved to judge the gain, and were stopped after three runs. The count of slow calls in the logs that waited 200 to 300 ms in `sync` still tells the builds apart.

| Build | Such calls | Late, of 46,000 |
|---|---|---|
| `26e121f4` | 108; 115 | 3,003; 12,258 |
| With the fix | 9 | 1,881 |

The simulator's seeds 1 to 5,000 pass with the fix.

## The promises

This list is from the brief and today's manual. The counts are of the twenty runs below: 48,153 request IDs, 23,600 jobs and 653 faults. IDs went over JSON, batches, gRPC, streams and the SDK. Signatures and derived keys were verified apart from the product, on both curves.

| Promise | Source | Cases | Breaks |
|---|---|---|---|
| No nonce signs twice: no R serves two IDs | Brief 1 | 46,392 | 0 |
| The same, by `audit verify` of every disk that there has been | Brief 1 and 3 | 20 runs | 0 |
| A returned signature is valid | Brief 2 | 145,324 | 0 |
| An ID has one signature, key, path and message | Brief 2 | 98,932 | 0 |
| A running coordinator answers within a second: IDs, jobs, freezes and listings | Brief 4 | 286,464 | **14**, of up to 1.3 s |
| First tries that are owed service end within 250 ms | Brief 4 | 6,477 | **116**, of which 90 in one run |
| A returned signature outlasts its stamp, crashes and power cuts | Request IDs | 28,267 | 0, but see the excuses |
| `never_signed` and `cancelled` have no signature, before or after | Request IDs | 4,395 | 0 |
| No `not_found` follows a signature | API | 37,770 | 0 |
| `outcome_unknown` is final | Request IDs | 3,060 | 0 |
| It is not said while a party is away | Request IDs | 22,218 | 0 |
| With four parties away there is no signature or final answer | Brief 4 | 11,221 | 0 |
| With all up and none restarted, an ID with no cancel or rival is not in doubt | Request IDs | 3,757 | 0 |
| A job has one signature and one request ID | Jobs | 63,042 | 0 |
| A job's signature is never lost | Jobs | 39,928 | 0 |
| A job's name takes no second message | Jobs | 4,208 | 0 |
| A cancel's outcome never changes | Jobs | 22,766 | 0 |
| A job is never in doubt | Jobs | 119,326 | 0 |
| A listing has every job that had ended | Listing | 266,931 | 0 |
| It has none twice, none of another's, and callers' outcomes | Listing | 288,060 | 0 |
| A fraud with a stolen token or gateway's secret gets no signature | Spending limits | 7,951 | 0 |
| Shares leave only for an approved key, path, message and name | Spending limits | 8,081 | 0 |
| A token that may only read changes nothing | Access | 10,719 | 0 |
| A client without the right, or a disabled key, gets no signature | Access | 2,266 | 0 |
| After a freeze nothing is signed, not even a repeat | Freezing | 15,888 | 0, but see the excuses |
| After a thaw nothing is denied | Freezing | 1,382 | 0, likewise |
| A label names one key | Keys | 45,737 | 0 |
| A confirmed key is found and listed | Keys | 34,420 | 0 |
| No key is returned while a party is down | Keys | 4,365 | 0 |
| `audit find` has each returned signature | Audit | 28,491 | 0 |
| A fork is reported | Runbook | 51 | 0 |
| `rolled_back` and `forked` are raised only truly | Runbook | 1,041 | 0 |
| `/readyz` succeeds while four parties are in reach | API | 10,969 | **99** |

**Not checked here:**

- That no machine holds a whole key, which a client's record cannot show. Nor does it show that a party on an old disk waits for its peers: `stale-waits` had no case, and only the audit speaks for that promise.
- Memory clones, broken parties and dishonest coordinators, and solving for shares from captured traffic.
- Time across sites, Taproot at the peak, 10,000 sessions, and the manual's figures.
- Full disks, retention, pruning, exports of keys, retirement, upgrades, TLS, `sqlstore`, and the TypeScript and Python packages.

## The runs

Each offered 10 to 50 scenarios a second for 30 to 90 s, on three cores of a busy machine, with disks in memory. So they judge answers better than times. All had freezes and jobs, and all but the bursts and `freezes` had approvals. Seeds are 7,600 plus the number in `final.sh`.

| Run | Curve, store | Faults | Rows that broke |
|---|---|---|---|
| **`26e121f4`** | | | |
| `all-pg` | Ed25519, PostgreSQL | Every kind, and the database's | None |
| `all-btc` | secp256k1, file | Every kind | `/readyz` |
| `disks-file` | Ed25519, file | Old and wiped disks, and forks | None |
| `disks-btc` | secp256k1, PostgreSQL | The same | `/readyz` |
| `one-disk` | Ed25519, file | Disks replaced in turn | `/readyz` |
| `bursts` | Ed25519, file | At each step of the vote | `/readyz` |
| `bursts-btc` | secp256k1, file | The same, with forks | None |
| `failovers` | Ed25519, PostgreSQL | Second primaries and other faults of the store | `/readyz` |
| `power` | Ed25519, file | 17 power cuts | None |
| `cells` | Ed25519, PostgreSQL | Two cells | `/readyz`; 3 answers over a second |
| `succession` | Ed25519, PostgreSQL | A handover under faults | `/readyz`; 3 answers over a second; a label, below |
| `freezes` | Ed25519, file | Cuts and kills around freezes | None |
| **`3a1cbd72`** | | | |
| `bursts` | Ed25519, file | As above | None |
| `no-disk` | Ed25519, file | All that lose no disk | None |
| `only-four` | Ed25519, PostgreSQL | Three stay down, and the rest restart | `/readyz` |
| `power-pg` | secp256k1, PostgreSQL | 17 power cuts | 8 answers over a second |
| `seven-back` | Ed25519, file | Up to seven disks go back, and a backup is restored | 81 calls about lost keys went on getting `retry` until the restore |
| `rot` | Ed25519, file | Damaged and mixed files | None |
| `rfc9591` | Ed25519 with that binding, file | Every kind | None |
| `calm` | Ed25519, PostgreSQL | None | None |

In `succession`, a call to make keys met the start of the handover. One of its labels then got `retry` until the run's end, with the remedy in the refusal. Rule 23 holds such labels back until the retirement. The remedy was not tried.

## What the checker excused

The manual allows each of these. The checker cannot see who signed, so it excuses a loss whenever two disks went at about that time.

| What | Cases | Where |
|---|---|---|
| A returned signature was lost | 646 | 607 after all seven went back. 39 were made by four forks that were cut off alone, and whose disks were then deleted. |
| A frozen key signed; a thawed one was denied | 83; 63 | Only where more disks were forked or put back than the call's `withstands`. One fork and a split undid a freeze that had said 0. |
| A stolen gateway's secret got another signature of an approved message | 493 of 711 | |
| The parties made a second signature for a job, which no caller got | 41 of 15,965 | Under an earlier request ID |
| A lookup by ID alone gave no signature, though a retry did | 375 of 25,711 | After lost disks or power |
| A disk that went back raised no `rolled_back` | 20 of 77 | 19 in `rot`, which spoils single files and may leave the journal whole. They were not read one by one. |

Doubt is said to come "at once". It took over 250 ms in 1,541 of 27,851 answers, and mostly 0.3 to 0.6 s in the run that was read.

## Can the checker fail?

| Planted | What broke |
|---|---|
| Promises and shares hide votes and earlier ballots | 5 second signatures, in `bursts` |
| A gateway gives its own signature, and binds no message to a name | 19 second signatures of jobs, and 49 second messages |
| A frozen key signs | 198 of 208 |
| A token that may only read signs jobs | 22 of 162 |
| A spend needs no approver | 5 frauds signed, and 7 rows of the audit |
| A doctored record of the bulk load: a spoilt, a swapped, a lost and a shared signature | Each of its four rows |

The first four were one build. It also had a job's approval serve any message, which only got honest jobs denied, since the approver was unbroken. So the fifth was built.

## Earlier runs, and those that failed to test

Eighteen of the same runs came first, on `408e4cc1` with seeds from 7,400: 45,297 IDs, 22,778 jobs and 625 faults. They had no wrong answer. Three rolled all seven back, lost 2,514 signatures, and broke rows through `retry` for lost keys. Two of those had no backup, so the decks now leave that fault to `seven-back`. The other rows that broke were about time, `/readyz`, and these:

- In `power`, 52 keys were made and 12 calls said `withstands` 3 while two parties were recorded as paused. Their logs show that both had been woken at one instant, by something other than the recorder. Later runs had a session of their own.
- In `succession`, four IDs of the old epoch got `outcome_unknown` for keys of the new, as the manual says.

Two did not start: one had a wrong flag, and one had its secrets in memory. Three rehearsals of the peak, at 500 or 1,000 a second, were starved and broke most rows about time. The worst of them signed 1% of its SDK calls, and also broke `stamp-given`, `heals` and one case of `open-id-signs`, which were not traced.
