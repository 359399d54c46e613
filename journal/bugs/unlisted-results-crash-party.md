# A party crashed when it could not list its results

**Found by** a model tester.

**How it showed.** A party that started while `results/` refused access ended within a second. The manual says that it raises `disk_failing`, and rejoins by itself.

**Cause.** The store takes its first reading of how fast it fills once it has listed its files. The forecast for `short_retention` used that reading regardless. The test of a failed listing never asked for a forecast.

**Fix.** A meter with no reading says that nothing was written.

**Test.** `TestAFailedListingIsTriedAgainBeforeAnythingIsWritten` in `internal/party/results`.

State: fixed
