# A file that a power cut had left blank raised `storage_damaged` a day later

**Found by** a model tester (storage).

The alarm came once all older files had expired.

**Cause.** Blank files counted as wiped when every inherited sample was blank. In time the blank file was the only one.

**Fix.** That is judged only at a start, and only from three files that were begun apart. A store with fewer files is told by its anchor, which now holds a line of text that no crash can blank.

**Cost.** Zeros over a store of one or two files that spare its anchor, while the party is stopped, raise no `storage_damaged`. For a journal the peers still raise `rolled_back`.

**Tests.** `TestAFileThatAPowerCutLeftBlankNeverRaisesAnAlarm`, `TestResultsThatAreAllBlankRaiseAnAlarm`.

State: fixed
