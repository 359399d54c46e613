# Calls stayed late for a moment after one of the last four parties woke

**Found by** reading the simulator's bars, which asked for 60% in time.

With three parties down, a fourth freezes for 400 ms of the case's three seconds. Nothing is owed in that time, which is 13.3% of the calls. The fourth promise allows 1% of ten seconds more, so the bar is 83.4%. Seeds 1 to 3 had 77 to 79%.

**Cause.** Coordinators sent the whole stall's calls, about 5,000, into the silent party's queue. When it woke they sent some of them again, since those now looked lost, and took the delay for overload. For 300 ms the parties signed calls that were late already, and fresh ones were refused.

**Fix.** While every lane has a silent member, a window that has 512 requests or more in flight takes no more. A batch's time for a hedge starts again when the stall ends, and its delay does not shrink the window. Ten seeds now have 85.4 to 87.0%.

**A wrong guess.** The first fix cut the window itself. A route that grows by 140 ms looks like a stall at first, and the window then went on shrinking, to a sixth of the load. The hold now ends 250 ms after the stall, and leaves the window as it was.

**Cost.** At a high load, most calls that come during such a stall get `retry` when it ends, where they used to get a late signature. About as many are refused in all.

**Tests.** `TestControllersKeepTheirBars` (`last-four-stall`) in `internal/testing/sim`, and `TestOnlyAQueueThatDelaysEveryCallPressesTheLimit` in `internal/coordinator/admit`.

State: fixed
