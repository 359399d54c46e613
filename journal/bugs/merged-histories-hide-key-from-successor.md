# An old epoch that joins two stale copies can hide a key from its successor

**Found by** the model that fixed [a wider fault](restored-old-epoch-hides-key-from-successor.md). No seed has shown it.

Every party and every coordinator's note loses key `a`. The cluster makes `b` and `c`, and hands those over. The old epoch is then put together from a copy that has `a` and one that has only `b`, and the notes are lost again. The successor calls `a` unknown, though the old parties have it.

**Cause.** A tally is a count and one run. Here `b` came last, and `c` makes up the count. No short summary can show that one set lies within another.

**A fix to try.** While the sums of the two epochs' keys differ, a coordinator reads the old catalog, and has the old parties sign tallies that name a run with no heir. Meanwhile, `succession run` hands the key over, and the manual says to repeat that whenever the old epoch regains keys.

**Test.** `TestASuccessorMissesAKeyThatTwoStaleCopiesHide` in `internal/testing/sim`.

State: open
