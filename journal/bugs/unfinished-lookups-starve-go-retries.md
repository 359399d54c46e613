# Lookups of an unfinished job starved the Go SDK's retries

**Found by** a model tester.

After a pause of 3 s, over 100 of the 300 jobs that it had caught ran out of time at an idle cluster.

**Cause.** Any `retry` to a first try counted as overload, and stopped the budget's refunds for 300 ms.

**Fix.** A refusal counts as overload only once a repeat of that call has been served. (Asking that the same gateway serve it failed: two that each refuse a quarter take turns, and 1,000 jobs were sent 1,333 times.) One about a job or a key lasts, so it never does. Jobs now draw on the budget of request IDs, above what those have saved, and the packages have a budget on the same terms.

**Cost.** Calls that keep getting `retry` still spend from the budget.

**Test.** `TestRefusalsAboutOneJobStarveNoRetries` in `client`.

State: fixed
