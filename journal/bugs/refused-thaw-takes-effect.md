# While an old epoch is down, every thaw gets `retry`, and the key signs

**Found by** a model tester, on real processes.

**Cause.** A thaw was certified by the newest epoch's cells, and stored there, but succeeded only on the word of every living epoch.

**Fix.** It needs only the epoch that certified it, and any later one. The earlier ones are still given it. One that misses it goes on refusing, which is the safe side. No design can promise that a thaw with `retry` has done nothing, since acknowledgements get lost, so the manual now says that it may hold.

**Cost.** A thaw's `withstands` no longer speaks for the old epoch.

**Test.** The end of `TestAFreezeStopsTheOldEpochWhileItsSuccessorIsDown` in test/e2e.

State: fixed
