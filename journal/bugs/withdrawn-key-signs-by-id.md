# A withdrawn import's key signs by its ID

**Found by** the model that fixed [an earlier bug](withdrawn-import-keeps-its-labels.md).

An import gets its certificate, but fails while it waits for the second cell. Every operator withdraws it. Its key is not listed, and its label can get another, but a client that may sign in its group can still use it by its ID.

**Cause.** A party signs with any key whose run has a certificate. A withdrawal only keeps the run from being confirmed.

**Fix.** In every cell, a party denies a request to sign with the key of an import that its operator has withdrawn, unless it or any peer has confirmed the run. Lookups and cancels go on. A successor inherits such keys and cannot tell them from others, so the handover waits until the new policies disable them.

**Cost.** That step in a succession. After a restart, an unconfirmed key gets `retry` until its transcript has been read. If only a lost cell had confirmed an import that is then withdrawn, its keys sign once it is allowed again.

**Test.** `TestAWithdrawnImportGivesNoShareToSignWith` and `TestAWithdrawnImportGetsNoLabelInASuccessor` in internal/keys, and `TestAWithdrawnImportSignsInNoCell` in test/e2e.

State: fixed
