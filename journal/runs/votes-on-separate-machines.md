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
