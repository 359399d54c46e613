# Once any key is disabled, a page of Bitcoin jobs stops all signing for a moment

**Found by** a model tester, on real processes.

With an unrelated key disabled, one listing of 1,000 jobs a second had up to half of another caller's requests refused. So did retries of 1,000 IDs.

**Cause.** A disabled key may be a child, so each path was derived, and in the party's step. All the parties missed their heartbeats together.

**Fix.** A listing's children are derived in one job. So are those of an inquiry's questions, orders and stored results, after their tags are checked, into a small cache that the step then reads.

**Cost.** While a key is disabled, such a call waits for a job. Beyond 2,048 children at once, they are derived in the step as before.

**Test.** `TestAChildIsDerivedInAJobBeforeItIsJudged` in `internal/party/check`, and `TestAPageOfPathsIsDerivedInAJob` in `internal/keys`.

State: fixed
