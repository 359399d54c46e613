# Many large calls for vouchers made signing late at other coordinators

**Found by** a model tester (overload).

**How it showed.** One caller sent 300 calls at once, each for 1,000 keys with long labels. At another coordinator, 9 and 37 of about 430 requests were late or refused, in two runs on three cores.

**Cause.** A party reads each question in a step, and a coordinator let about 430 go at once whatever their size.

**Fix.** A question counts once more for each 4 KiB, so a client has under 2 MiB with the parties. The rest get `retry`. In the same two runs, none of about 275 requests was late.

**Test.** `TestOnlyAFewLargeQuestionsAreWithThePartiesAtOnce` in `internal/keys`.

State: fixed
