# With the successor out of reach, `/v1/frozen` took the old epoch's word

**Found by** a model tester, as a lead. It was new in 0.9.0. That the old epoch answers was shown on real processes; the wrong answer follows by reading.

**Cause.** A freeze first reads its marks through that call, so the call went on to the old epoch. A thaw succeeds without the old epoch, which then calls a key frozen that the successor signs with.

**Fix.** Only a call that is for a freeze goes on. It says so with zeros for its first key's `next_mark`.

| Rival | Why it lost |
|---|---|
| A new field | A gateway of 0.8.0 would refuse the packages' freezes during an upgrade. |
| `retry` whenever the old epoch says frozen | A repeated freeze could not get the marks of the keys that still sign. |

**Cost.** While a successor is down, a freeze through 0.8.0's SDK or packages stops nothing, as in 0.8.0.

**Test.** `TestAFreezeStopsTheOldEpochWhileItsSuccessorIsDown` in `test/e2e`.

State: fixed
