# `doctor` and `status` passed a coordinator that could make no key

**Found by** a model tester.

With `keys_note` in a missing directory, every creation got `retry`, and neither command said why. `doctor --offline` passed a damaged note, on which the coordinator cannot start.

**Cause.** Neither looked at the note.

**Fix.** `doctor` loads it, and asks the running process how its last write went. `status` lists a failing note among the reasons why no key can be made.

**Cost.** None.

**Test.** `TestDoctorAndStatusNameANoteThatStopsKeys` in test/e2e.

State: fixed
