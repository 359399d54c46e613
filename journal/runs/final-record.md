# The final record under faults

A model tester, who had written none of the code, recorded what clients sent and got back while nodes failed, and checked that against the promises.

## At the peak

On `26e121f4`, neither run at 30,000 a second had a wrong answer or lost a signature. **Both missed the fourth promise:** the worst 10 s had 97.3% and 74.9% in time. One cause [is mended](../bugs/outbid-row-holds-up-its-batch.md).
