# After a thin spell, parity kept a coordinator's uplink full

**Found by** a model tester (links).

**How it showed.** A coordinator signed 100 messages of 3,000 bytes a second through 16 Mbit/s with 200 KB of queue, and needed 13. After 8 s at half that rate the link was whole again,
but it stayed full. About a third of the calls got `retry` and half were late, for as long as we watched.

**Cause.** The queue overflowed, and each link met that loss with parity. The links share the queue, so none filled its own window, and each took the standing delay for a longer route, which calls for more parity still.
Parity came to between 40 and 100% of the data, which kept the queue overflowing.

**Fix.** A link remembers its shortest round trip of all. While its trips are 30 ms longer than that, loss does not add to its parity. A longer route becomes the new shortest trip once it has held level, within 5 ms, for four rounds
without heavy loss, which a queue seldom does. In the same case all calls were in time again within 2 s. [A harder case](full-uplink-never-recovers.md) remains.

**Cost.** A route that grows longer and loses more at the same moment gets its parity a few round trips later. If it loses over 8%, or jitters widely, it may keep the parity that it had, and resend the rest.
When two machines gained 40 ms and 3% loss, the next 10 s had 94.9% in time, against 97.6% before the fix, and the 10 s after that 99.8% against 99.95%. That is one run each, at 900 calls a second on four busy cores.

At 30,000 a second on 32 cores, we ran 30 s of `lossy-machine.json` before and after, in turns, with skewed keys and every answer checked. All twelve runs met its bars. The later commit has other fixes too.

| Fault | | Worst 10 s, % | p50, ms | p99, ms |
|---|---|---|---|---|
| 15% loss | 40d7f10b | 99.27, 99.79, 99.40 | 68, 59, 66 | 170, 148, 148 |
| | fbd35c30 | 99.59, 99.63, 99.79 | 63, 61, 59 | 162, 152, 148 |
| 40 ms and 3% loss | 40d7f10b | 99.48, 99.47, 99.62 | 67, 71, 68 | 152, 158, 150 |
| | fbd35c30 | 99.57, 99.42, **99.05** | 69, 79, 83 | 152, 162, 180 |

**Test.** `TestLinksThatShareAnUplinkRecoverOnceItIsWhole` in `internal/host/datagram`.

State: fixed
