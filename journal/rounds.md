# A crowd takes turns, and rests between them

**Stands.** The code is in `internal/coordinator/flight/{clock,rest}.go`. It amends [Many coordinators](many-coordinators.md) and [An idle gateway dozes](quiet-gateways.md).

## The problem

A hundred gateways cost 6.1 to 6.4 V a signature at the peak, against an aim of 4. Three hundred signed nothing.

## The collapse

This is `scripts/many-coordinators.sh 300 1` at `d7713af5`, on a 32-core EPYC guest, by the kernel's `schedstat` for every thread.

| In each of the load's first five seconds | Running, cores | Waiting for a core, threads |
|---|---|---|
| Gateways | 19 to 22 | 147 to 178 |
| Parties | 4.3 to 5.9 | 19 to 29 |

**A gateway's cost hardly depended on its calls.** It took 0.074 of a core for 300 a second, and 0.065 to 0.075 while it signed none. So 300 wanted 21 cores and their parties about 14. The kernel shares cores by thread, so each thread of a party ran for a fifth of the time that it could have.

These then fed the shortage:

- Heartbeats came late, so each gateway ranked all its lanes twice every 4 ms.
- Its look at the load came late, so it took a second thread.
- A sender counted for only 96 ms. Gateways that were held up dropped out of the crowd, and the rest sent more often.
- Links went over to TCP 2,952 times and broke 981 times, counting the start. Each break costs handshakes, and burns leases.
