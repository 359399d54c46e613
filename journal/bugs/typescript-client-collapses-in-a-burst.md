# The TypeScript client's hedges swamp it: a burst of jobs ends in `Retry`

**Found by** a model tester.

**Steps.** On three cores, with two gateways and no fault, `Promise.all` 8,000 calls of `client.sign`.

**Result.** 2 or 3 were signed, and 7,997 or more got `Retry` after 35 s. Of 5,000, 34 were signed. Bursts of 500 to 3,000 ended, but took four to five times as long as plain `fetch`.

**Cause.** Nothing bounds the tries under way. Each call hedges from 120 ms, and each try opens a connection (packages/typescript/src/gateways.ts). Node then falls over 2 s behind, so every try is aborted and sent again (line 107). Only a success lengthens the wait (line 84).

**Test.** `typescript-client-collapses-in-a-burst.mjs`, for `test/open/run`.

State: open
