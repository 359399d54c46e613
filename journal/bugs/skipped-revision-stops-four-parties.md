# Four connected parties of a third cell sign nothing, if one was down during two revisions

**Found by** a model tester.

**Steps.** Three cells. None is ever removed, and no key is frozen. Stop party 1 of cell 2. Install two revisions that each add a coordinator. Kill cells 0 and 1, and parties 5 to 7 of cell 2. Start party 1 on its own disk.

**Result.** `retry`, "too few parties are ready to sign", for all of 20 s. Party 1's /readyz: "keys may have been frozen while its cell was not listed; start a cell that stayed".

**Cause.** Internal/party/freezes/cells.go. The manifest dates only the two lowest cells, so `stayed` is false after a skipped revision. `vouchedFor` then wants a twin or four *other* peers, which makes five parties. By reading, an old disk from two revisions back does the same; and if four or more parties skipped, even all seven cannot sign without a twin.

**Test.** `skipped-revision-stops-four-parties.mjs`, for `test/open/run`.

State: open
