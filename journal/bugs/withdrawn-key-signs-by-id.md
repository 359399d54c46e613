# A withdrawn import's key signs by its ID

**Found by** the model that fixed [an earlier bug](withdrawn-import-keeps-its-labels.md).

An import gets its certificate, but fails while it waits for the second cell. Every operator withdraws it. Its key is not listed, and its label can get another, but a client that may sign in its group can still use it by its ID.

**Cause.** A party signs with any key whose run has a certificate. A withdrawal only keeps the run from being confirmed.

**To try.** Refuse the keys of a withdrawn run that no peer has confirmed. A party that merely missed the confirmation must still sign. No fix has been attempted.

**Test.** `TestAWithdrawnImportGivesNoShareToSignWith` in internal/keys. It looks the shares up as signing does, and makes no signature.

State: open
