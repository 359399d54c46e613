# After step 5 of a succession, the revocation commands failed for the old epoch, which still signs

**Found by** a model tester (the operator's tools).

**How it showed.** With the old admin key, `policy disable-key` and `policy await` were denied, and `policy quarantine` said that no node had seen a party that was up.

**Cause.** Every call about keys went to the successor, where an old operator is a stranger. `status` showed only the successor.

**Fix.** An operator's calls about keys stay in its own epoch, and [`status` shows both](safe-to-restart-ignores-old-epoch.md). The revocation is confirmed with the successor's manifest, which [checks both epochs](await-ignores-other-epoch.md). With the old one, `await` prints that epoch's count and fails, since the successor may still allow the request.

**Test.** `TestOldOperatorsSeeTheirEpochUntilItIsRetired` and `TestARevocationIsConfirmedOnlyInEveryEpochThatCanSign` in test/e2e.

State: fixed
