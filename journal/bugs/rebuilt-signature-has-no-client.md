# A signature that its signers rebuilt counted as no client's

**Found by** a model tester, by reading.

When room ran short, such signatures were counted with those of 0.6.0, and could go early together with them.

**Cause.** The rebuilt record left the client out.

**Fix.** It has the client that asked.

**Cost.** None.

**Test.** `TestARebuiltSignatureCountsAsItsClients` in `internal/party/requests`.

State: fixed
