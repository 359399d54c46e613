# An export dealt a key under the group of a stranded import

**Found by** a model tester, on real processes.

**How it showed.** An import into one group was stranded in a cell that was then removed, and the key was imported into another. Once the first cell was listed again, every dealer accepted an order that gave the key the first group. The receivers got another tenant's key.

**Cause.** The dealer took any transcript whose names fitted the order, and did not read the runs' standings.

**Fix.** It chooses a key's sharing by the store's own order, `store.Sharing`, and then compares the names. It refuses an import that it has not confirmed, and a sharing with no label while any transcript is unreadable, since a better one may exist.

**Cost.** A dealer that is behind, or has a damaged transcript, must catch up before it deals such a key.

**Test.** `TestNoKeyLeavesUnderTheNameOfAStrandedImport` in `internal/keys/export`.

State: fixed
