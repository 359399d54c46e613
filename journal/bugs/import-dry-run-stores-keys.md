# `keys import --dry-run` imported keys after a failed import

**Found by** a model tester, on real processes.

**How it showed.** An import failed, because one party's disk was full. A dry run then said that all was well, and its keys were listed and signed.

**Cause.** The coordinator finished any unfinished run that a party handed back, and looked at `DryRun` only after its own Check.

**Fix.** A dry run that meets an unfinished run leaves it alone, and is `denied` with that reason.

**Cost.** Such a list cannot be tried dry until the earlier call is repeated.

**Test.** `TestOnlyARepeatOfAFailedImportFinishesIt` in `internal/keys`.

State: fixed
