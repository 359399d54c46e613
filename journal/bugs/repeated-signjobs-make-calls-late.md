# Repeating finished `SignJob`s was far slower than signing them, and made new jobs late too

**Found by** a model tester, trying [the fix for frozen keys](signjob-answers-for-frozen-key.md).

Of 9,000 repeats at 1,500 a second, 8,626 were late, and so were half of the new jobs beside them.

**Cause.** Each asked for its key and its freezes in calls of its own, whose answers the parties sign.

**Fix.** It first repeats the job's request to sign, which goes in a batch, and which the parties deny for a frozen key. Only if that gives no signature does it ask.

**Cost.** Jobs with an approver, and those whose IDs the parties have forgotten, still take the slow way.

**Since then** [one batched question](../may-this-client-sign.md) has replaced both ways.

**Test.** `TestFinishedJobsShareQuestionsAndWaitForNoRequestID` in `client`.

State: fixed
