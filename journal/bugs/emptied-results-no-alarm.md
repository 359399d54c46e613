# Results that were truncated raised no alarm

**Found by** a model tester.

**How it showed.** With the cluster stopped, `truncate -s 0 results/*` ran at each party. A signed ID then got `outcome_unknown`, and 0 of 7 parties raised `storage_damaged`.

**Cause.** Release 0.4.0 left the anchors empty, so an empty one was taken for that release's and written again. An empty log was taken for one that a crash had left.

**Fix.** `anchored` now has text too, and an empty anchor passes only while that has none. That alone misses a clean-up that empties every file, or only the logs. So the store also reports an empty index, which is only ever written whole, and a log that is shorter than its index records.

**Tests.** `TestFilesThatWereCutShortWhileStoppedRaiseAnAlarm` and `TestTheEmptyAnchorsOfAnOldReleaseRaiseNoAlarm` in `internal/party/space`.

State: fixed
