# An imported key got `unknown_key` after its import had succeeded

**Found by** a model tester, on real processes.

**How it showed.** A caller tried a key in a third cell just before its import. That cell stalled during the import, and then refused 18 of 24 calls for it as `unknown_key`.

**Cause.** Parties and coordinators each remembered for ten seconds that a key did not exist, since nobody could know its ID before it did. That is false of an imported key.

**Fix.** Both memories are gone. A party that needs word from others says that it is unsure. The coordinator then searches for the key, in its own cell and in the two lowest, and each party gets fresh word before it answers. A search serves only the requests that came before it began. A freeze that names a missing key gets fresh word too.

**Cost.** Outside the first cell, or while keys are being made, each request for an unknown key waits for a search. A coordinator has 32 under way in each cell, and requests that none reaches in time get `retry`.

**Test.** `TestAKeyThatWasAskedForBeforeItsImportIsNotUnknownAfterIt` in `internal/keys`.

State: fixed
