# A second approver

**Stands.** The code is in `internal/party/check`.

One stolen token signed whatever its client might, and nothing limited amounts or destinations. Teaching the parties to parse transactions would put every
chain's format inside the enclaves. A veto by the user's own program costs each party one more tag to check, so we built that (rule 28).

## The approver's side

`client.Approver` has no connection, so the cluster's health does not affect it. It must still learn of a succession, because its tags are for one epoch's
parties. It takes a signed manifest from anyone, by the same code as a client, and stops at rivals. An ID from a cell past its epoch's range gets `retry`.
A cell that a revision adds within the range needs no news, so growing the cluster does not stop the approver.

An approval takes 1.4 µs, which is 700,000 a second on one core. The example's other steps, on a busy machine:

| Step | A second |
|---|---|
| Durable count, one request at a time | 558 |
| Durable count, 300 under way, sharing each sync | 55,350 |
| Parsing with `@solana/kit`, then rebuilding the message and comparing | 1,600 |

We expected the disk to be the limit, and it was the parser. A profile showed why: each message's addresses went to base 58 and back through big integers, and the library made its codecs anew
for each call. The parser now has the library build one payment at the start, and compares each message with that, apart from four fields and the memo. That still proves that no byte went unread, and a test
holds it against the library for a change to every byte. The tags were then the limit, since each made a new cipher.

| On one busy core, a second | Before | After |
|---|---|---|
| Parsing | 2,210 | 436,000 to 628,000 |
| Seven tags, in TypeScript | 18,500 | 39,800 |

The example's HTTP server was not timed.

## An approval bounds messages, not signatures

A hedge or a later try signs the same message with new nonces, and a thief's coordinator can keep every result. So counting each ID and message limits
what is paid only if the chain runs a message once. Solana's runtime records message hashes for this purpose. The manual states the condition.

## The cost at peak is under 2%

We ran `oncesig-harness roofline` at 30,000 a second on a quiet 32-core AMD EPYC machine, with 20,000 keys, pools of a million and `--connections 1 --seconds 12 --sdk-seconds 0`. Each round was four runs:
without `--approver`, with it twice, and without it again. The commit was "Let links come up on a machine whose handshakes are slow".

| Round | Cluster CPU without, µs a signature | With | Change |
|---|---|---|---|
| 1 (the host was busy) | 263.7 | 260.3 | -1.3% |
| 2 | 236.8 | 240.1 | +1.4% |
| 3 | 238.4 | 239.1 | +0.3% |
| 4 | 229.5 | 231.3 | +0.8% |
| 5 | 240.1 | 233.0 | -3.0% |
| 6 | 233.5 | 232.7 | -0.3% |

The mean is -0.4%, and with 95% confidence the cost is below 1.4%. That agrees with the 1 µs that the benchmark predicts.

## The first runs, which misled us

V itself varied from 67 to 88 µs in the runs above, far more than the cluster's CPU did, so dividing by it adds noise. The first runs were `oncesig-harness roofline workloads/peak.json --connections 1 --seconds 12 --sdk-seconds 0`, without and with `--approver`, alternating on one
32-core AMD EPYC machine, at "Start the relay test's sessions on UDP". Every request was signed within 250 ms in all six runs.

| Pair | Cluster CPU, µs a signature | In V | Seconds that the machine's cores waited for their host |
|---|---|---|---|
| 1 | 263.1 and 256.7 (-2.4%) | 2.96 and 3.13 (+5.7%) | 22.7 and 22.5 |
| 2 | 217.6 and 247.4 (+13.7%) | 2.81 and 3.32 (+18.1%) | 3.8 and 35.7 |
| 3 | 200.1 and 208.9 (+4.4%) | 2.89 and 3.06 (+5.9%) | 1.4 and 0.5 |

The medians in V differ by 8.3%. Only the third pair had a quiet host. Traffic between nodes grows by 65 bytes a signature, or 2.3%.

We predicted under 2%. `BenchmarkMaySign` takes 284 ns with an approver and 31 ns without, which is 1 µs over four members, yet the parties spent 7 µs
more in the third pair. The rest is noise or is unexplained. A profile at 4,500 a second had too few samples to tell: one of 149 was in `MaySign`.
It was noise.

## Showing that the tests can fail

The simulator's referee hears only of what the approver approved, so a single share of anything else fails a test. `test/mutants/approver.toml` has six
breaks, and all are caught. The tests on real processes, in `test/access/thief_test.go`, are beyond the reach of that tool. They were run once against two
broken builds, through `ONCESIG_BINARY`. In one a derived key needed no approver, and in the other a successor's policy dropped the approver. Both were robbed.

`f6f2fef` refuses to start on a policy file that names an approver: "a policy has no such field". A cluster that it made signs unchanged under this code.

## What the approver's side costs

With an approval on each of 30,000 requests a second, the cluster uses under 2% more CPU. In
[24 alternating runs](second-approver.md), the difference was too small to see.

`Approver.Approve` takes 1.4 µs on one core of an AMD EPYC (`go test ./client -bench Approve`), so your own checks set the pace.

The Solana example's approver writes each approval to disk before it answers. It sustains 55,000 of those writes a second when 300 requests are under way, since they share
each sync, and 560 a second when they come one at a time. One thread parses over 400,000 messages a second, and computes the tags for
about 40,000. Its HTTP server has not been timed. `node dist/solana/bench.js FILE` measures the rest, after `npm run build`.
