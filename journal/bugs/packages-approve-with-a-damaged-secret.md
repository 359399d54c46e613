# The packages' `Approver` took a damaged secret, or a node's

**Found by** a model tester.

Every approval was then denied, after the approver had counted it against the limit.

**Cause.** A pattern picked out `root`, and nothing else was read.

**Fix.** Both verify the file's `check`, which also covers the kind of secret. They take either letter case, and indented lines.

**Cost.** A program that passed only the `root` line must pass the file.

**Test.** The row "an approver refuses a secret that is not sound" in `test/interop/calls_test.go`.

State: fixed
