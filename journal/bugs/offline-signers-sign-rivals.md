# With `--offline`, operators whose copies were stale could sign a rival revision

**Found by** a model's review of signed state.

**How it showed.** By reading. `manifest sign --offline` checks only the signer's own files. A rival that wins by its digest could drop a cell, or list a removed one again with its old `keys_since`, so that it passed for whole.

**Cause and fix.** Those of [rival revisions](rival-revisions-with-url.md). Any four operators include one who signed the first revision. That operator's record must now be written before the signature, and is always consulted. The one way round is to move the record away, which the refusal allows only for a draft that all have given up.

**Test.** `TestAnOperatorSignsNoRivalOfARevisionThatIsNotInstalledYet` in test/e2e, with and without `--offline`.

State: fixed
