# An import that had failed half way could never be repeated

**Found by** two model testers.

**How it showed.** An import failed on one party's full disk. Once that was mended, every repeat was denied, with a message about a dry run that nobody had asked for.

**Cause.** The command checks every lot with a dry run first, and [a fix](import-dry-run-stores-keys.md) made a dry run refuse a lot that is unfinished. Its test lay below the command. No release had this bug.

**Fix.** Unless `--dry-run` is given, the command passes over that one refusal, and goes on to import the lot.

**Cost.** If the list has grown since the failure, that lot's new keys are checked only as they are imported.

**Test.** `TestTheCommandFinishesAFailedImportAndJudgesAllOfItAgainstACap` in test/e2e.

State: fixed
