# With a new party lost for good, `succession check` never passed after a restart

**Found by** a model tester, on real processes. The manual says to finish without such a party.

**Cause.** [An earlier fix](retire-check-passes-without-a-key.md) made the check need every new party's word since this one started.

**Fix.** `--gone N` excuses a party. The backup and the data directory are still compared both ways.

**Cost.** A flag.

**Test.** `TestTheRetirementCheckDoesWithoutAPartyThatIsGone` in `test/e2e`.

State: fixed
