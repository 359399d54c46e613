# With a secret sealed by a KMS, every export of the audit's timer failed

**Found by** a model tester. The export said "network is unreachable", while the party signed on.

**Cause.** The export's unit has `PrivateNetwork=yes`, and the manual's drop-in did not change that.

**Fix.** The manual shows the whole drop-in, for both units. The unit stays without a network for those whose secret is not sealed.

**Cost.** With a sealed secret, the export has the network.

**Test.** `TestTheUnitsThatReadASecretCanUnsealIt` in `test/manual`, which reads the settings. The fix was not run under systemd again; the tester had tried that setting there.

State: fixed
