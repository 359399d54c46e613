# Our own HTTP/1.1 loop and listener, or net/http

**Stands.** The code is in `internal/node/apiserver/connections` and `internal/node/paced`.

## The problem

We [turned down an HTTP/2 of our own](front-door.md#no-goroutine-for-a-connection) because nobody else would find its flaws. The same can be said of our HTTP/1.1 loop
and our epoll listener, which are about 1,700 lines. They should stay only if 10,000 connections need them.

## The rivals

[own-http1.patch](own-http1.patch) applies to 3ce0d8fa. With `DOOR=http`, `http.Server` serves HTTP/1.1 on our listener. With `DOOR=net` it runs on Go's listener too, and so does gRPC.
Admission, binding and the handlers are the same in all. The patch flatters its side, since it leaves out gRPC over HTTP/1.1, draining, and the charge for a reply.

## Figures

These ran on cores set apart on a shared Xeon, where V wandered between 57 and 112 µs. So the last column, which divides by the parties' cost in the same run, is the steadiest. Each run took 8 s, and every run is given.

| Two coordinators, each with its seventh of the peak, on 8 cores | Coordinators, µs | MiB | Context switches for a signature | Coordinators ÷ parties |
|---|---|---|---|---|
| JSON, ours | 129; 127 | 261; 233 | 1.6; 1.5 | **0.53; 0.52** |
| JSON, net/http on our listener | 186; 178 | 355; 332 | 1.7; 1.7 | 0.72; 0.72 |
| JSON, net/http on Go's | 208; 179 | 344; 345 | 3.2; 3.4 | 0.94; 1.03 |
| Streams, our listener | 116 | 323 | 1.4 | **0.59** |
| Streams, Go's | 164 | 295 | 3.0 | 0.77 |

| `crowd.json`: 10,000 TLS connections to one coordinator | Ours | The standard library |
|---|---|---|
| JSON at half the rate, on 16 cores | 175 µs, p99 84 ms, 722 MiB, all in time | 288 µs, p99 141 ms, 875 MiB, all in time |
| Streams at the whole rate, on a 32-core EPYC whose host was starving it | 146 µs, 98.8% in time | 201 µs, 96.8% in time |
| JSON at the whole rate, on that machine | **0.9% in time** | **13% in time** |

Four more runs on that machine, two of each, were cut off after 120 s with no report.

## The choice

Both stay. The standard library would make a coordinator 30 to 100% dearer, and a signature by JSON about 30% dearer in all. It is **cost that decided, not a miss**: we found no load that ours served in time
and net/http did not. The risk is also smaller than with HTTP/2, since every head is parsed by `http.ReadRequest`, and there are no windows or stream states.

## A crowd of JSON sessions can collapse

The last row is no fault of either server. 40d7f10b does the same: on 16 cores it signed 1,100 a second, and this build 1,388 and 2,561. [The sessions redial](bugs/json-crowd-redials.md), and at half the rate those handshakes are already a quarter of the coordinator.
