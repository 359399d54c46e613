# One party on a slow link makes every unsigned ID of a closed stamp get `retry`

**Found by** a model tester (request IDs).

A party counted as in reach up to 600 ms, and was waited for up to about 340 ms. Between the two it blocked every final answer.

**Fix,** as part of [one ruling](../one-ruling.md). A question stays open until the deadline for a party that the answer needs. One whose replies never fit is given up after 30 s.

**Test.** `TestOneFarPartyBlocksNoFinalAnswer` in `internal/testing/sim`.

State: fixed
