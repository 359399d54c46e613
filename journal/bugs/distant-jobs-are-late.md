# Jobs are late at a gateway that is far from its database or from the fourth party

**Found by** a model's [runs across three sites](../jobs-across-sites.md).

**Cause.** A job makes six trips, one after another: two to the store, one for its shares, one for its vote, and a poll after each commit. The first poll [keeps `never_signed` true](never-signed-misses-unwitnessed-id.md), and the second [keeps a signature from being made again](../job-outcomes.md#the-last-commit).

**Left to try.** Those runs' entry lists what could be overlapped, and the catch of each.

**Test.** `TestAJobIsInTimeFromEverySite` in `internal/node/jobs` counts the trips, on virtual time. It fails outright if there is a seventh.

State: open
