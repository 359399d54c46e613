# After a further successor, no freeze or thaw succeeds until the retirement

**Found by** a model tester.

**Steps.** Follow "If a new party is lost before the handover ends": draft a further successor with `--unfinished`, stop the unfinished epoch's parties "for good", hand over, install the manifest. Freeze or thaw a key.

**Result.** Every call: `retry`, "the change may hold in only some cells: too few parties of cell 100 agree: parties {1,...,7} have not answered". All 14 parties of the two real epochs are up, and keys are made. The owner never gets a confirmation. By the code, each repeat also uses up the group's limit (known: `repeated-freeze-uses-up-limit`). `policy await` rightly skips the unfinished epoch, and passes.

**Cause.** `Manifest.Living` (internal/trust/manifest/epoch.go) includes an epoch that was passed over, so `Epochs.Adopt` (coordinator/router/epochs.go) serves its cells, and `Change` (router/freezes.go) wants four parties of each. `storeFreeze` excuses only a removed cell.

**Test.** `freezes-fail-after-further-successor.mjs`, for `test/open/run`.

State: open
