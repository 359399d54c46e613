# Open bugs that have no test yet

Model testers showed each of these on the real programs, with a control that holds, unless it says otherwise. There was no time to fix them.

| Finder's area | How it showed | Cause |
|---|---|---|
| Changed tests, in the test network only | An unknown key got `retry` with three parties of the first cell down, and another's twin. | `unchallenged` in `internal/keys/catchup` needs each party's own twin. |
| Backups | Four parties in each of two later cells were not enough for a restore. | `copiedAll` needs the same four in both. |

## Pages that say `no fix` too soon

A second reader found that these show only that no fix was built. The remedies are argued, and untried.

| Page | Remedy |
|---|---|
| [A cut-off cell lists too few keys](bug-cut-off-cell-lists-too-few.md) | Refuse, at a cost in availability |
| [A rolled-back quorum calls a key unknown](bug-rolled-back-quorum-calls-key-unknown.md) | Say `retry` while a party is unheard |
