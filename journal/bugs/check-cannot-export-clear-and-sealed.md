# The refresh's check could not export with a clear secret beside a sealed one

**Found by** a model tester, on real processes.

With the unsealing command set, the old secret was fed to it.

**Cause.** The check took either kind, and the exports that it ran did not.

**Fix.** The commands for backups and audits, and `manifest sign`, take either kind. A party and `doctor` still take only one.

**Cost.** None.

**Test.** `TestTheRetirementCheckTakesAClearSecretBesideASealedOne` in `test/e2e`.

State: fixed
