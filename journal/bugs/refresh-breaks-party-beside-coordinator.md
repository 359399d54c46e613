# A refresh broke the old party on a host that also had a coordinator

**Found by** a model tester, on real processes.

The two share `manifest.toml`, which step 5 replaces with the successor's. The party's exports then failed, and it did not start again.

**Cause.** Four places took only the manifest of the secret's own epoch.

**Fix.** All use `Party.EpochIn`, which finds that epoch in a successor's manifest. The party takes the successor from the file only if it has been shown that before, so a file begins no handover.

**Cost.** None.

**Test.** `TestAnOldPartyCarriesOnWithAManifestThatItSharesWithACoordinator` in `test/e2e`.

State: fixed
