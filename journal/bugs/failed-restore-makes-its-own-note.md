# A failed restore made the note that checked the next one

**Found by** a model tester, on real processes.

Every disk and note is lost. A restore with `--keys` rightly fails, and the parties are started. The same stale backup is then restored without `--keys`, and a newer label gets a second key.

**Cause.** Any tally of a party's own passed for one from before the loss. Only [the mark of an unchecked restore](unchecked-restore-frees-labels.md) kept it from giving one, and a failed restore had none. Nor had a party that had copied some keys and never become whole.

**Fix.** A party that doubts, or is not whole, calls its tally unsure. Such a tally can show a loss, but checks no restore, and takes the place of no sure one. The command also makes the mark before it writes a key, and removes it only once `--keys` is met.

Giving no tally at all was tried first. But a successor learns only from tallies that a restored old epoch has a key which it lacks.

**Cost.** A byte in each tally, and a word in the note while one is unsure.

**Test.** `TestARestoreThatFailsMakesNoNoteThatChecksTheNext` in `test/e2e`, `TestTheTallyOfAPartyThatWasNeverWholeChecksNoRestore` in `internal/keys`, and a case of `TestASuccessorMissesWhatOnlyTheOldPartiesHave`.

State: fixed
