# A party that was killed in its first moments lost its `first-start` mark

**Found by** `TestCallersMoveToASuccessorOfAnotherShape`, on a busy machine.

A party removed the mark from beside its secret, and then wrote it to its data directory. A kill in between left it with none, so a new cluster made no key, and a handover waited for ever. The log shows only that the mark was gone after a kill that came before the party's first line.

The party now writes first, and does not start until it has removed the other.

Test: `TestAFirstStartThatIsCutShortKeepsItsMark` in `internal/node/daemon`.

State: fixed
