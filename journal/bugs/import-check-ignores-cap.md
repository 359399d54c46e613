# An import that passes a cap is accepted by the dry run, and then stops halfway

**Found by** a model tester.

**Steps.** Cap a client at 1,000 keys. Import 1,500, first with `--dry-run`.

**Result.** "Dry run: every party accepts these 1500 keys." The import then stores 812 of them for good, and ends with `denied`. Its advice is to run the same command again, which cannot help.

**Cause.** An import goes in lots of a few hundred keys. `withinLimit` judges each lot alone (`internal/keys/create/limit.go`), and a dry run stores none, so each fits (`internal/ops/cli/callers/import.go`).

**Test.** `import-check-ignores-cap.mjs`, for `test/open/run`.

State: open
