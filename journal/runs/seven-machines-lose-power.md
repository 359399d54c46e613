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
