# A job's cancel got `retry` for as long as its ID's cell was down

**Found by** a model tester.

Another cell was up. The cancel had closed the job, so it could not be signed either.

**Cause.** Only signing gave up on another cell's ID.

**Fix.** A cancel does too, once that cell has given the gateway nothing but `retry` for two seconds. The job is then `withdrawn`, which needs no word from the parties.

**Cost.** It might have been `never_signed`, had it waited for the cell.

**Test.** `TestACancelEndsWithoutACellThatStaysDown` in `internal/node/jobs`.

State: fixed
