# The baseline

Commit `732804e`, called `baseline` here, is the first that signs on a real seven-party cluster from start to finish. Later versions are measured against it.

## Method

The whole cluster and the harness ran on one quiet 32-core AMD EPYC, with AVX2 and no AVX-512. The load was 10,000 sessions over 60,000 keys, with pools of five million and 2% retries, as in `workloads/peak.json`, but cut to 15 s and a lower rate. Every signature was verified. The two commits ran in turn, three times each, and every run passed with no refusal. Figures are the median and the range. V is one `crypto/ed25519.Verify` in the same run.

| | `baseline` | `c883410` | `c883410` |
|---|---|---|---|
| Signatures a second | 8,016 | 8,017 | 30,022 |
| p50, ms | 9.7 (9.5-10.0) | 8.8 (8.7-9.0) | 16.3 (16.1-16.3) |
| p99, ms | 28 (25-47) | 15 (15-16) | 29 (28-30) |
| CPU a signature, us | 1,696 (1,671-1,709) | 621 (600-626) | 254 (250-256) |
| The same in V | 20.5 (20.3-20.5) | 8.5 (8.4-9.0) | 3.55 (3.50-3.57) |
| Signatures a core-second | 590 | 1,610 | 3,940 |
| Largest party, MiB | 1,180-1,193 | 1,037-1,121 | 1,040-1,064 |
| Largest coordinator, MiB | 437-445 | 442-446 | 438-445 |
| Making the keys, s | 10.6 (10.2-16.6) | 6.3 (6.0-6.4) | 6.5 (5.9-6.6) |
| Filling the pools, s | 66 (65-71) | 15 (14-16) | 15 (15-15) |

At 10,000 a second, in earlier runs on such a machine, the baseline cost 1,615 to 1,858 us a signature and missed the p99 of 250 ms.

## What the comparison shows

The gain depends on the rate. At the same 8,000 a second, `c883410` does 2.7 times as much for each core. At 30,000, which the baseline cannot hold, it does 6.7 times as much as the baseline at 8,000. So a cost means little without its rate.

The peer library, go-frost (`go -C bench/peer run .`), took 1,748 us (1,719-1,749) a signature between those runs, with no network or storage. That is 28.1 V, since V was 61 us on the otherwise idle machine and 72 us under load. The whole cluster at 30,000 a second does 6.9 times as much for each core by the clock, and 7.9 times in V.
