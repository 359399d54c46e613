# With the fourth party 500 ms away, a job is signed and stored, but `sign` never returns it

**Found by** a model tester.

**Steps.** Put four parties 500 ms, there and back, from the gateway. Repeat one request ID, one job and one Transit call for 20 s each.

**Result.** The ID at try 1. The job and the Transit call got `retry` at all 11 tries, "the job is not finished yet", while `/v1/lookup` gave the job's signature. With no pause between tries (PAUSE=0), the job got 22 of 22, "the parties have not yet said whether this client may see the job"; the Transit call then passed at its third.

**Cause.** Once a call has run out of time, its signature is stored, and every repeat is answered from the store. That needs `findUnfrozen` (node/jobs/frozen.go), which makes two trips in a row, `FindAll` and then `Freezes`, within `answerWithin` of 950 ms. An idle gateway makes a third before them, in `screen`. No try keeps anything for the next. The second trip came with the fix for `frozen-key-answers-repeated-job`.

**Test.** `far-job-never-ends.mjs`, for `test/open/run`.

State: open
