# Calls stay late for a moment after one of the last four parties wakes

**Found by** reading the simulator's bars, which asked for 60% in time.

With three parties down, a fourth freezes for 400 ms of the case's three seconds. Nothing is owed in that time, which is 13.3% of the calls. The fourth promise allows 1% of ten seconds more, so the bar is 83.4%. Seed 1 has 77.7%, and [nine seeds of ten](ten-seeds.md) missed it in an earlier release. So calls that come after the party has woken are late too.

The cause was not traced, for lack of time.

Test, expected to fail on most seeds: `TestControllersKeepTheirBars` (`last-four-stall`) in `internal/testing/sim`. It still fails outright below 60%.

State: open
