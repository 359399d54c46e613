# A cell that was listed again signed with keys frozen in its absence

**Found by** a model tester.

**How it showed.** A cell was removed and stopped, and a key was frozen. The cell was listed again, and started on its old disks while the other was down. The key signed 198 of 208 calls.

**Cause.** A party waited only for its peers, which were as stale as itself, and for a twin that was linked.

**Fix.** A party stores the revision up to which no freeze has passed its cell over. That follows the manifest while the cell is known to have stayed: it is in the very next revision, or the manifest dates its listing that far back. Otherwise the party signs nothing until it has the log of a twin, or of four peers, that missed nothing. So it need not have seen its removal. Until then it hands on no key. An empty disk has no record of an absence, so a party vouches for a peer only once it has had a twin's log.

**Cost.** Such a cell cannot sign until one that stayed is up. At first that also stopped [a third cell whose parties skipped a revision](skipped-revision-stops-four-parties.md). If every cell that stayed is lost, the runbook has the cure.

**Test.** `TestACellThatWasUnlistedWaitsForOneThatStayed` and `TestPartiesOnEmptyDisksDoNotVouchForTheirCell` in `internal/party/freezes`, and `TestACellThatIsListedAgainWaitsForOneThatStayed` in `test/e2e`. Two older tests of that package now list the second cell that they start.

State: fixed
