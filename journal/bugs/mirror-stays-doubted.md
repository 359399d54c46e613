# A mirror of a backup stays `doubted` after an export has passed

**Found by** a model tester.

**Steps.** An offline export from a party with a flipped bit fails. Its peers mend it, and the next export passes. `cp -au` mirrors the directory after each.

**Result.** `backup verify` and `restore` exit with 1 for the mirror. Verify does not even compare it with the running cluster.

**Cause.** `EndDoubt` (keys/backup/doubt.go) ends the doubt by deleting a file, which such a mirror never copies.

**Test.** `mirror-stays-doubted.mjs`, for `test/open/run`.

State: open
