# An empty `label` was refused as a malformed key

**Found by** a model tester.

The schema cannot tell an empty label from none, so the refusal spoke of 64 hex digits, or of `group`. It now says that `key` and `label` are both empty.

Test: `TestAnEmptyLabelIsNamedAsTheCause` in `internal/node/apiserver`.

State: fixed
