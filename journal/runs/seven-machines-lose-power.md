# Real power losses on seven machines

## The question

On one machine all parties share a disk and a page cache, and the harness only imitates a power loss by cutting files. So two things have never been shown:

1. Does a real power loss, of three machines or of all seven, take a signature that a caller was given (rule 30)?
2. With a party and a coordinator on each 4-core machine, are 99% of calls in time while three lose power? Release c0fd6de kept 84%.

The smallest cluster that answers is those seven, in three sites, and a load machine at each site.

## The runs

Each was run once, at 34137c5c, on AMD EPYC machines with AVX-512 (V = 58 us). Packets had 1,500 bytes, 0.1% were lost, and the round trips were 20, 50 and 70 ms. Callers were at their sites, and sent 30,000 a second through the SDK and 300 through JSON. Traffic was not captured, so nonce reuse was not checked. After the load, every signature from within 2.5 s of a power loss was asked for again.

| Fault | Asked again | Lost | SDK's first tries in time, worst 10 s |
|---|---|---|---|
| `machines-lose-power`: three are cut off and lose power, twice | 299,009 | 0 | **98.99%**; retries 98.40%, JSON 99.05% |
| Three lose power with no cut first; later all seven do, within 1.7 s | 239,371 | 0 | **97.38%** for the three |

**The first answer is no.** No ID got two signatures either. Signing resumed within two seconds of the seven being started.

**The second is a miss,** by 30 calls in the first run. Five JSON calls stayed in doubt.

- The failover itself is no longer the trouble. At the first fault 787 calls were late, all within 0.8 s. At the second, 3,295 were late over the whole 12 s that the machines were away, and 4% of them waited longest in the failover.
- The callers at the far site kept 97.68%, and the others 99.45% and 99.86%. With three down, one coordinator is left at each of two sites, and the far callers' trips leave little room. The report could not split the late calls' time further.
- In the second run the late calls also lasted for seconds: 7,769 over 5 s.
- The report's "nonces made a share" was 4.3 and 3.8. Two triple failures burn every reserve, and remaking them takes cores while the machines are short of them. We did not test whether that is the cause.

## Again, on slower machines

We repeated the first run on ten other machines, of an older kind on busier hosts. When it collapsed, we ran an earlier commit on the same machines, to see whether a change had caused that.

| Commit | Verifying takes | CPU that hosts withheld from a party's machine | Worst 10 s | Never signed | Asked again, and not given |
|---|---|---|---|---|---|
| ed660d29 | 70 us | Up to 11% | **28.5%** | 37,797 of 2.1 million | 0 of 288,219 |
| 42124be8 | 87 us | Up to 64% | **5.6%** | 235,224 | 87,119 of 266,771 |

The second run was starved, its load machines too, so it neither shows nor rules out a regression. Its 87,119 got `retry`, and it reported no final refusal but the `id_conflict`s that the workload asks for. So they are unchecked, and not known to be lost.

In the first, the windows with all machines up had 99.7 to 99.8% in time. The first triple failure left four machines with only 20 to 36% of their CPU idle, and calls were late for 17 s, which is 6 s longer than the machines were away. The second left 96.5 and 89.9%. Calls that were refused in the first outage were not sent again until the second had closed their stamps, so most ended in doubt.

**Four cores for a party and a coordinator together are too few for the peak with three machines down.** The manual asks for eight. We did not find out why calls were late while a fifth of the CPU was idle.
