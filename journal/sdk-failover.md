# The SDK's failover

## Problem

[The independent checker](promise-runs.md) found 2,500 to 15,000 late calls at one site for each failover, where a window
allows 1,000. [A return](coming-back.md) showed retries multiplying an overload tenfold. Reading the code gave four causes.

| Cause | Evidence |
|---|---|
| One TCP connection cannot carry 10,000 calls a second over 70 ms at 0.1% loss, however warm it is | By Mathis's formula it carries 0.8 MB/s, and the load is 6 |
| Silence did not allow for distance. A standby 70 ms away sends its first heartbeat 95 to 120 ms after its first call, and was given up at 100 | By reading. The manual told users to raise `Failover` themselves. |
| After 150 ms without a signature, every call was sent twice. That is how long a sound coordinator takes to leave three dead parties. | Gaps of 144 to 207 ms in [failover.md](failover.md) |
| A refused call kept its turn for a whole round of coordinators, and tried them without a pause | 2,000 calls made 21,055 to 22,401 tries in a second |

## A distant standby

| Option | Outcome |
|---|---|
| Pad the pings of one connection (`228bd09`) | It cost a quarter of the traffic for each standby, and did nothing for the steady rate under loss. Removed. |
| The nodes' datagram links | Not built. Clients would need UDP through their firewalls and proxies, and a second API. |
| **As many connections as fit the load in their first windows** (`375594e`) | Kept. Ten packets a round trip need no warming, and are about what a lossy path leaves. A lost packet holds up one connection's calls. |

The count is bytes a second times the round trip, over 14 KiB, and at most 32. So a cluster's connections still follow its load: a
client at 100 calls a second opens none. The figures are from `bench/standby`, with standbys 70 ms away: milliseconds of traffic that took over
250 ms. About 100 are in flight or sent before anyone could know. Two runs each, on a busy machine.

| Calls a second | Loss | Padding, one frozen | Three | Stripes, one frozen | Three |
|---|---|---|---|---|---|
| 4,300 | 0 | 98; 98 | 162; 166 | 100; 104 | 181; 165 |
| 4,300 | 0.1% | 381; 135 | 264; 192 | 99; 101 | 192; 172 |
| 10,000 | 0 | 130; 137 | 279; 228 | 155; 162 | 310; 302 |
| 10,000 | 0.1% | 1,884; 510 | 1,033; 3,696 | 179; 187 | 385; 306 |

Three frozen cost more because the client learns only after a round trip that its far standbys are frozen too. Without loss, padding was a little
better at the highest rate, perhaps because a window that is already wide takes the burst of resent calls at once.

## When to leave

Sending a call twice costs a takeover, which is late anyway. Sending a new call elsewhere costs little. So the two now have different
thresholds, and one timer for each link replaces one for each call.

| Rule for new calls | A site cut off from the others, late of 300,000 |
|---|---|
| Leave after 50 ms without a signature (`375594e`) | 4,350. The cut-off coordinators still answered the 2% of repeats from stored results, and so seemed well for 300 ms. |
| **Leave when a quarter of the first tries are overdue** (`6843cb5`) | 1,450 and 1,070 |

Later tries do not count, or the survivors, who hold the dead coordinators' takeovers, would all look late. A busy client's standbys
share its calls if they are about equally near, so the clients of three dead coordinators no longer land on one.

## Retries

A token budget was not built. It needs a trickle for lone calls and a slow start for an outage's backlog, and the turns already had both.
A retry now keeps its turn through its pause, and makes one try in it. The same 2,000 calls make 4,717 to 4,744 tries. Thousands of quiet clients
cannot share turns, and still made 2.1 tries a call on a machine that was far overloaded.

## What an attempt is

An ID whose coordinator and one signer died together gets `retry` until that signer's fate is known, and the SDK tries for its whole 2 s. The harness
counted such a call as an attempt without an answer in a second.

| Option | Outcome |
|---|---|
| End calls at 0.9 s | The check could then never fail, even if coordinators hung |
| Stop at that refusal | After a pause or a cut the signer comes back with the share, and the caller has asked for 2 s |
| **Time each try, through `Config.OnTry`** | Kept. An attempt is one sending to one coordinator, as it is without the SDK. |

This is more lenient to a call that was promptly refused and went on. It is stricter with a try that hung while another succeeded, and
a first try is timed from the call's start. A call that outlasts its timeout still fails the check, and the report counts those that outlast a second.
The stricter half soon found a fault: the SDK closed a link that it had given a rest, with 223 tries under way. That run's cause was
worked out by reading, and is fixed in `6843cb5`.

## Wrong guesses

- That any signature shows a coordinator to be well.
- That a refusal could be forgotten after a second. With longer pauses, six coordinators that refused all seemed hopeful in turn, and the seventh was never dialed.
- That the code would shrink. The calls' state machine and the padding went, but stripes and `OnTry` came, and it grew by about 250 lines.

## Still open

Calls in flight at a dead coordinator are late or in doubt whatever the client does: 55 to 90 ms of its traffic. A window that is judged for one
site alone allows 100 ms, so a site that is lost whole leaves almost no room.
