# An old epoch that joins two stale copies can hide a key from its successor

**Found by** the model that fixed [a wider fault](restored-old-epoch-hides-key-from-successor.md). No seed has shown it.

Every party and every coordinator's note loses key `a`. The cluster makes `b` and `c`, and hands those over. The old epoch is then put together from a copy that has `a` and one that has only `b`, and the notes are lost again. The successor calls `a` unknown, though the old parties have it.

**Cause.** A tally is a count and one run. Here `b` came last, and `c` makes up the count. No short summary can show that one set lies within another.

**Tried.** [Old parties sign for their present estate](merged-histories-hide-key-from-successor.patch), and a successor that has no closing with that estate gives `retry`. That ends the wrong answer. But a repeated handover closes with what the successor has inherited, `a`, `b` and `c`, which is never the old epoch's `a` and `b`. So the refusal outlasts its own remedy, and lasts until the old parties stop. An old epoch that was merely restored from an older backup gets the same, and that is far commoner.

**A fix to try.** With that patch, a repeated handover must also record the estate that it has covered, in something that new disks, cells and backups get. Or, while the estates differ, a coordinator reads the old catalog, and has the old parties sign tallies that name a run with no heir. Meanwhile, `succession run` hands the key over, and the manual says to repeat that whenever the old epoch regains keys.

**Weighed, and not built.** The old parties could keep that record themselves, at a handover's last step. But an old epoch that is restored from an older backup falls short of the notes, and so cannot repeat its handover: the commoner case would still stop the successor's keys. A party could also name the run that was last before it copied another history's, but a new disk or a backup would forget that. So only the reading of the catalog is left.

**Test.** `TestASuccessorMissesAKeyThatTwoStaleCopiesHide` in `internal/testing/sim`.

State: open
