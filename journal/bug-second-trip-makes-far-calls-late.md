# The trip that stores a signature makes calls late where the first trip was already long

**Found by** the timed tests, when [rule 30](stored-before-given.md) was built.

A signature goes back to two parties before it is given, and the SDK's goes back to its coordinator first. Three cases that met their bars then missed them. The bars are unchanged.

| Case | Bar | With rule 30 |
|---|---|---|
| All that one coordinator sends is 150 ms late, and its callers stay | 97.5% of all calls in time | 66.7%: none of that coordinator's |
| The last four parties' links are full | 16,000 a second in the worst second | 15,809 to 16,608, and two seeds of ten miss |
| An SDK is 70 ms from its only coordinator, and a connection breaks | No call late | Some of that connection's calls are late |

On real processes across three sites, [the worst 10 s while three machines freeze](stored-before-given.md#the-cost) fell from over 99.5% in time to between 58% and 98.6%.

A coordinator counts the trip in the time that it expects, so the SDK and a balancer leave a slow one sooner. We did not try to remove the trip. That would have the members add up and verify each signature themselves, and the SDK's word would still have to travel.

Tests, expected to fail: `TestControllersKeepTheirBars` (`one-machine-sends-late`, `full-links`) in `internal/testing/sim`, and `TestADistantLinkStripesItsCallsAndOutlivesAStripe` in `internal/caller`.

State: open
