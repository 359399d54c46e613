# A coordinator that started before its note's volume overwrote the note

**Found by** a model tester.

Every party was rolled back, and the volume with `keys_note` was mounted two seconds after the coordinator had started. A lost key was called unknown, and its label got another.

**Cause.** A missing directory was taken for no note, once and for all.

**Fix.** While the directory is missing, the coordinator makes no key, lists none and calls none unknown. It reads the file every second and before each write, merges what it did not write, and compares the parties with that again. The copy of the freezes comes in with it.

**Cost.** One small read a second. A writable directory on which the volume is not yet mounted looks like a new coordinator's until it is. A key whose freeze every party has lost signs until then too, since all others must.

**Test.** `TestANoteCountsThoughItsVolumeComesLate` in test/e2e.

State: fixed
