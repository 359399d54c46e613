# Coordinators that are all replaced during a succession go on signing in the old epoch, unseen

**Found by** a model tester.

**Steps.** After the handover, replace the secrets of both coordinators in one revision of the successor (by the code, the same with the set-up guide's only coordinator). Install it on every new party and honest coordinator, and restart with the new secret. Start a removed coordinator with its old secret and the old manifest.

**Result.** It signs, through the old epoch. `status` at the honest coordinator shows no old epoch at all, and ends with "No alarms." The operators have no documented way to tell the old parties: `manifest sign` refuses the old epoch's revision (short of `--offline`), and an old party refuses the successor's file.

**Cause.** Old parties learn of a successor's revision only from a coordinator that the old epoch lists (`Epochs.Adopt`, `x.show`, internal/coordinator/router/epochs.go). A removed coordinator refuses the revision that removes it (`watchManifest`'s check), and a new one takes the old epoch for `foreign` and never dials it. `ownEpoch` (internal/node/daemon/signed.go) refuses the file at an old party's host. By the code, the retirement does not reach them either (`post` skips unlisted epochs), so `old_party_answers` is never printed, and `policy await` passes.

**Test.** `removed-coordinator-signs-in-old-epoch.mjs`, for `test/open/run`.

State: open
