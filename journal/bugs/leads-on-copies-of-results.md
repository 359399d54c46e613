# A sole holder passed on 64 stamps in 30 s, and evicted copies went unreported

**Found by** a model tester, by reading.

| Lead | Cause | Fix | Test |
|---|---|---|---|
| A sole holder's IDs got `retry` for a minute and more | A peer kept 64 files open for its rows, for 30 s each, and dropped the rest | The oldest file is closed | `TestASoleHolderPassesOnHundredsOfStampsAtOnce` |
| A full party that is back from an outage drops fresh copies, and keeps older results of its own | Retention counts running time, so that no clock deletes anything. That stays. But the guard heard only of copies that were refused, and not of those that were deleted | Both count as left out, so no other disk may go | `TestCopiesThatGoForWantOfRoomCountAsLeftOut` |

Both tests are in `internal/party/copying`.

**Cost.** `--safe-to-restart` refuses in more cases when a party is short of room.

A pushed copy does begin its retention anew. That is no bug: its signature is being given at that moment, only a party's own results are pushed, and nothing is deleted sooner for it while there is room.

State: fixed
