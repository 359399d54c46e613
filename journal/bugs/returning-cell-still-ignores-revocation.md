# A returning cell signs what the old epoch revoked, if the cell that saw the grant is down

**Found by** a model tester, on real processes, in [the fix for a cell with no twin to ask](returning-cell-has-no-twin-to-ask.md). While one cell of a successor is away, both epochs enable a key, and the old one disables it again. The other cell dies, the first returns, and the key signs.

**Causes,** all in `internal/party/earlier.go`:

- A party notes a skipped version only if it has heard no twin, and never forgets one. So a cell that was paused or cut off notes none.
- A twin that has skipped versions itself counts as an answer.
- Four operators' policies must have been skipped, but one skip can hide the grant.

**Left to try.** Forget a twin when its link falls, let none that has skipped answer, and count one skip. Each widens [the denial that never ends](removed-twin-leaves-grants-denied.md), so mend that with them. One rule may do for both: a skip ends at the later word of one twin that has not skipped, or of every listed twin. It needs a flag on the wire, and would deny grants after two quick edits while a cell is down.

**Test**, expected to fail: `test/open/testdata/campaign/returning-cell-still-ignores-revocation.mjs`.

State: open
