# `doctor` and `status` pass a coordinator whose `keys_note` stops all making of keys

**Found by** a model tester.

**Steps.** Set `keys_note` in a directory that does not exist, and create a key. Also: damage the note, and run `doctor --offline`.

**Result.** Every creation gets `retry`, while `doctor` and `status` exit with 0 and never mention the note. With a damaged one the coordinator cannot start, and `doctor --offline` passes.

**Cause.** Internal/ops/doctor/coordinator.go never looks at the note, and `GatewayChecks` lacks its last error.

**Test.** `doctor-ignores-keys-note.mjs`, for `test/open/run`.

State: open
