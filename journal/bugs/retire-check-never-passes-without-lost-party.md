# With a new party lost for good, `succession check` never passes once the operator's party has restarted

**Found by** a model tester.

**Steps.** Hand over. New party 7 is lost for good. Restart new party 1 (any reboot during the day's wait). Export its backup with `--offline`, as export says to. Run `succession check`.

**Result.** "MISSING the new backup is sound ...: parties {7} have not been heard in full since this one started", and "do not retire the old epoch". The check has neither `--gone` nor `--offline`. No key can be made until the next succession, so the operators must ignore the check.

**Cause.** `retire.checkHere` now uses `oncall.AskHolding(...).Compare`, which gives `ErrUncompared` while `KeysUnheard` is set, or `freezes.Unstored` lists an unheard peer. The journal's page names this cost, but the manual's path was not changed.

**Test.** `retire-check-never-passes-without-lost-party.mjs`, for `test/open/run`.

State: open
