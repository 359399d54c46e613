# Once a handover has been tried, `backup export` passes without the keys of unheard parties

**Found by** a model tester.

**Steps.** Make key b. Stop parties 5 to 7, and put 1 to 4 back on snapshots from before it. `succession run` rightly waits. Export at party 1.

**Result.** Status 0, "that is all 1 keys that this epoch holds".

**Cause.** An epoch that has a successor no longer reports its unheard peers at `/keys`: `Holder.Unheard` in internal/keys, and `Keeper.Unstored` in internal/party/freezes. That begins when the party is shown the successor, before the handover has ended or anyone is named as gone.

**Test.** `export-passes-while-handover-waits.mjs`, for `test/open/run`.

State: open
