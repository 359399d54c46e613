# A job that a freeze had denied looked up as `retry` for ever

**Found by** a model tester.

The packages repeated such a lookup for 30 s, and then said that no gateway had answered. So they did for any job whose worker had died.

**Cause.** One `retry` stood both for a gateway that could not tell, and for a job that was known to have no outcome.

| Option | Verdict |
|---|---|
| Store the denial with the job | It is stale after a thaw, costs a commit, and misses jobs that were abandoned. Argued. |
| A new code | A program that finishes a job when its lookup says `retry`, as the manual allowed, would meet a code that it does not know. Argued. |
| **A flag, `unfinished`, beside an old code** | Chosen, as `in_doubt` was. |

**Fix.** The code is `denied` while the key is frozen, which [the lookup's question](../may-this-client-sign.md) shows at no cost, and which stops earlier SDKs too. Otherwise it is `retry`. The SDKs and the command end the call at the flag. A job under two seconds old gets a plain `retry`, so a lookup that races its worker still returns the signature.

**Cost.** A loop around a lookup no longer has the SDK's pauses.

**Tests.** `TestALookupSaysThatNobodyIsFinishingAJob` in `internal/node/jobs`, `TestALookupDoesNotWaitForAJobThatNobodyFinishes` in `client`, `TestAFrozenKeyAnswersNoRepeatedJob` in `test/e2e`, `TestCommandsTakeAJob` in `internal/ops/cli/callers`, and one in each package.

State: fixed
