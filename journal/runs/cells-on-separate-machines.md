# One and three cells on separate machines

These runs answer [two questions](../many-cells.md#what-one-machine-cannot-show).

| | |
|---|---|
| Machines | Virtual AMD EPYC with AVX-512 on shared hosts: 8 cores for each signer and each part of the load, and 4 for each coordinator |
| Network | Three sites with round trips of 20, 50 and 70 ms, through tunnels. 60,000-byte packets, and no loss. |
| Load | Shared streams, to coordinators of the caller's site, with 2% retries. There were two million keys on default memory, and one took a third of the calls. It rose over 10 s, which were judged too. |
| Checks | Every signature was verified, and no ID had two. There was no capture, so nonce reuse was not checked. |

| Workload | Commit | In time | Worst sliding 10 s | p50, p99 | Never signed | CPU a signature |
|---|---|---|---|---|---|---|
| `one-cell-300k`, cut to 40 s | 42124be8 | 96.96% | 94.49% | 135 ms, missed | 146,071 of 10.7 million | 131 us, 2.29 V |
| `one-cell-300k`, 310 s | 42124be8 | 99.52% | 96.93% | 130 ms, 225 ms | 22,176 of 91.6 million | 122 us, 2.05 V |
| `three-cells-500k`, 100 s | cfdbd314 | 98.43% | 94.95% | 133 ms, 295 ms | 300,270 of 47.7 million | 136 us, 2.39 V |

**All three miss the workloads' bar,** which is 99% in every 10 s.

## One cell

It signed 300,000 a second for five minutes, and refill kept up. Of 31 fixed windows, 27 had 99% in time. Signers used five of their eight cores, stayed within 1,331 MiB, and made 273 syncs a second.

In the short run, every refusal came from two coordinators whose hosts withheld 37 and 43% of their CPU. **We replaced those two machines before the long run.** In that one, hosts still withheld up to 39% of a machine for half a minute. Its worst window was mostly one load machine's at the far site, which sent 62 ms late; the callers of the other two sites never fell below 98.6%.

So the signers' cores did not run out. A coordinator that loses its CPU takes the delay for a queue at the parties, shrinks its window, and refuses calls. That is read from the code, and we did not trace it.

A signer's profile had 33% in group commitments, 10% in making nonces, 9% in the log and 8% in reading keys from disk. It wrote 400 bytes a signature, messages included, so its 18 GB raised `short_retention` within two minutes.

## Three cells

Three machines of one cell were cut off at 30 s, lost power, and returned at 60 s. The ten fixed windows had 98.54, 97.97, 98.98, **95.04**, 98.42, 97.89, 98.22, 99.39, 99.89 and 99.99% in time.

- The stricken cell's seven coordinators refused about 105,000 calls in all. None moved to another cell. In the fault's window, hosts withheld 1 to 24% of the four survivors' CPU.
- The other 200,000 refusals came from three coordinators of a sound cell, whose hosts withheld up to half of their CPU. That also spoiled the windows before the fault.

A coordinator then left its cell only after two seconds of refusals. [It now shares its calls out](../many-cells.md#cells-carry-each-other).
