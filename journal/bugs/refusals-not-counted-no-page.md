# Refusals that reached no cell were not counted, so no alert fired for them

**Found by** a model tester (answers and jobs).

**How it showed.** A coordinator with an old manifest answered half of its requests with `outcome_unknown`, and `oncesig_coordinator_refused_total` did not move. Nor did it when a small coordinator turned 32 of 60 batches away.

**Cause.** Only a cell's table counted. Three codes were also never exported.

**Fix.** The router and the API count their own refusals, which the metric shows with `cell="none"`. Those of strangers and of malformed requests stay out, so that nobody can page an operator from outside. A batch that is turned away unread counts once.

**Test.** `TestRefusalsThatReachNoCellAreCounted` in test/e2e, and `TestALookupThatReachedNoPartyIsNeverNotFound` in internal/coordinator/router.

State: fixed
