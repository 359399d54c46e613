# Operators who signed one draft at once lost signatures

**Found by** a model, by reading.

**How it showed.** Seven ran `manifest sign` on one file. All exited with 0, and it had three signatures.

**Cause.** Each read the file, and later replaced it with its own copy.

**Fix.** `manifest sign` and `manifest merge` lock the file, read it again, and add what it has gained. They refuse if it has become another draft. On a share that has no locks, two writes at the same moment can still lose a signature, so sign copies there, as the manual does.

**Test.** `TestOperatorsWhoSignOneDraftAtOnceLoseNoSignature` in test/e2e, which fails without the fix.

State: fixed
