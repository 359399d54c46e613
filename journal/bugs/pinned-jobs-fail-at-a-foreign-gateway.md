# With the job space set, one foreign gateway on the list failed every job

**Found by** a model tester.

The first gateway had no store, or another namespace, and the second was right. With no store, every client said `invalid`. With another namespace, the packages said `WrongJobSpace`.

**Cause.** A gateway with no store blamed the job, and the packages moved on only after `retry`.

**Fix.** Such a gateway gives `wrong_job_space` to a call that names a space. The packages raise that only once every gateway has said it.

**Cost.** None. A gateway of an earlier release that has no store still gives the packages `Invalid`.

**Test.** `TestEveryClientTakesOnlyItsOwnAnswers` in `test/interop`, and "a gateway with another store is passed over" in both packages.

State: fixed
