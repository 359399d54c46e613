# A party that was sealed with Vault never started under the supplied unit

**Found by** a model tester. Vault's command failed with "permission denied" for a file in its user's home.

**Cause.** `ProtectHome=yes` makes `/home` unsearchable, and that command tolerates only a missing file.

**Fix.** The units that read a party's secret have `ProtectHome=tmpfs`, which hides as much.

**Cost.** None.

**Test.** `TestTheUnitsThatReadASecretCanUnsealIt` in `test/manual`, which reads the settings. The fix was not run under systemd again; the tester had tried that setting there.

State: fixed
