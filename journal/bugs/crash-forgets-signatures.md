# Killing all nodes lost signatures that callers had been given

**Found by** a model tester (stored signatures).

With every node killed under JSON callers, 95 of 6,705 returned signatures got `outcome_unknown` afterwards.

A coordinator answered as it published, and a party wrote results up to 48 ms later and synced them once a second. The fix is rule 30: [no signature is given until two parties have synced it](../stored-before-given.md), which also has the cost.

Tests: `TestTwoPartiesHaveSyncedWhatIsGiven` in `internal/testing/sim`, for nine ways of getting a signature. Every seed that heals all parties also asks for each given signature again.

State: fixed
