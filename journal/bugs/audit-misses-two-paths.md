# `audit verify` missed a request ID that two derived keys had signed

**Found by** a model tester (the audit).

With a party cloned in memory, 20 of 20 IDs got two signatures, and the audit found none.

**Cause.** A request's fingerprint had the stored key and the message, but not the path.

**Fix.** It has the path. `records-differ` thus compares paths too, and it also compares the signers' blocks of nonces.

**Tests.** `TestOneIDWithTwoDerivedKeys`, `TestSignersWhosePathsOrBlocksDiffer`.

State: fixed
