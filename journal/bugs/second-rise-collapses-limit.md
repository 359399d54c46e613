# On hosts that stall most of the time, a rise in load is refused for up to 16 s

**Found by** a model tester, on real processes, in [the fix for a lasting refusal](rise-in-load-is-refused-for-good.md). With each party stopped for 70 ms in every 100, a rise from 5,000 a second to 9,000 fell to about 1,000 for 9 to 16 s.

**Likely cause,** not traced. With such stalls a call seldom meets next to no wait, so the load passes for a flood until one does.

**Left to try.** Laxer tests of that cost a true overload a third of what it signs in time. A party could instead say how long it has been idle, which tells a stall from a queue.

**Test**, expected to fail: `test/open/testdata/campaign/second-rise-collapses-limit.mjs`.

State: open
