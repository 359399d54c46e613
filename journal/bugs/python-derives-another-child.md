# On Python 3.11, a path with a Unicode 15 mark gave `BadReply` for a sound signature

**Found by** a model tester.

The path was U+0628 U+0653 U+10EFD. The job was signed, and the package could never return its signature.

**Cause.** That interpreter has Unicode 14's tables, which do not put the ten newer marks in order.

**Fix.** The package normalizes with an older mark of the same class in place of each. `unicodedata2` would have been a compiled dependency for ten characters.

**Cost.** None.

**Test.** `test_marks_that_are_new_in_unicode_15_are_put_in_order` in `packages/python`.

State: fixed
