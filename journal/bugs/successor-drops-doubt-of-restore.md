# A handover or a new disk after an unchecked restore gives a label a second key

**Found by** a model tester, on real processes.

Every disk and note is lost, and a party is restored without `--keys`, from a backup that lacks a label. Making keys is [rightly refused](unchecked-restore-frees-labels.md). After a succession, or once that party has a new disk, the label gets a second key.

**Cause.** The doubt is one file at one party, and only `mayDeal` heeds it. Peers that copy from that party do not take it.

**Tried.** With `mayLeave` refusing too, the handover still ended and the label got a second key, presumably since the other six parties suffice.

**Fix.** The doubt goes wherever the keys are copied. A party that needs others' word for having every key, and hears of a doubt, writes `keys/restore-unchecked-copy` before it copies any. It then [calls its tallies unsure](failed-restore-makes-its-own-note.md), deals no key and takes no part in a handover. It drops the file once it has all that a whole party with no doubt lists, so the operator settles the matter at one party. A party that is whole by its own disk also holds a handover up while a peer doubts, unless `--gone` names that peer.

| Rival | Why it lost |
|---|---|
| Refuse each operation that would drop the doubt | Nothing can refuse the loss of a disk. |
| Let an unchecked restore make nobody whole | Copies would stay unconfirmed, so labels could not be found. |
| One file for both kinds of doubt | Either any old disk would end the restored party's own, or the operator would have to visit every party. |

**Cost.** After a loss of the notes, a handover waits for `--keys` too.

**Test.** `TestTheDoubtAboutARestoreOutlastsEveryDisk` and `TestAHandoverWaitsUntilARestoreIsChecked` in `internal/keys`.

State: fixed
