# One job with a doubtful key made the packages' other calls late

**Found by** a model tester.

With a party down, one such call in 150 made 8% of the sound ones miss 250 ms.

**Cause.** Calls share a batch, whose reply waits for its slowest job. The gateway took doubt about the key for doubt about the ID, and replaced that for five rounds.

**Fix.** The refusal says that the doubt is the key's, and such a job ends at once with `retry`. Splitting a batch at its first hedge was rejected: it would turn each request into hundreds just when a gateway is slow.

**Cost.** A job that is slow for another cause still holds up those that share its batch, for at most the gateway's second.

**Test.** `TestAJobWhoseKeyIsInDoubtKeepsItsID` in `node/jobs`.

State: fixed
