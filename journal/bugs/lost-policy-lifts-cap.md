# `policy init --lost` dropped an operator's caps

**Found by** a model tester. The one operator who had capped a client replaced its lost policy by the manual, and the client then made fifty keys.

**Cause.** Only approvers counted as a client's restrictions. Revoking a client and listing it again lost its limits in the same way.

**Fix.** One function gives an entry's restrictions, and rebuilding, revoking and listing again all use it. A limit on freezes that was raised counts as a right, and is not taken from a copy that may be old.

`allow-group '*' --read-only` had a like fault, found by reading: it succeeded for a client that could sign in some group, which went on signing. It is now refused.

**Cost.** A revoked client that had a limit stays in `policy show` until that limit is lifted. `test/setup/testdata/tenants.txtar` expected no cap to be left after a revocation. It now expects that one, lifts it, and then expects none.

**Test.** `TestRestrictionsOutlastALostPolicyAndARevocation` and `TestAClientThatSignsCannotBeMadeAReaderOfEveryGroup` in `internal/trust/policy`.

State: fixed
