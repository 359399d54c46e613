# After a label clash, a handover can need more than four old parties

**Found by** a model tester of keys and restores.

**How it shows.** After a [clash](bug-clash-costs-other-labels.md), the backup with the first keys is restored to one party. With that party and three others up, `succession run` moves no key. It is the same with three restored and six up. Nothing is lost, and the old epoch signs on.

**Cause.** A restored party ranks the two keys alike, and the others call the first a junior, so they can give the label to different keys. Each dealer signs which keys have lost their labels, and four must sign the same.

**What is fixed.** The command blamed an honest dealer's signature. It now says that two parties give a label to different keys, and points to the runbook. It ends once four that agree are up, or once the backup has been restored to four.

**Why the rest is open.** These were weighed, and none was built.

| Option | What it would break |
|---|---|
| The one follows the three | Three liars could move a label from one confirmed key to another |
| The three follow the one | One liar could give a label to a void key |
| The courier chooses | It is not trusted, and could take the label from both keys |
| Hand both keys over with no label | The label could get a third key, unless the successor held it back for good. One liar could cause that. |

**Tests.** In `internal/keys`, `TestAHandoverNamesTheClashThatHoldsItUp` and `TestFourOldPartiesHandOverOnceEachHasTheBackupThatClashed`. `TestAnyFourOldPartiesHandOverAfterAClash` is expected to fail.

State: open
