# A job whose last commit was lost with its gateway was signed again

**Found by** a model tester, on real processes. The manual admitted it. The gateway died just after its answer, the store lost that commit, and the ID expired.

**Cause.** The parties witnessed the commit that bound the ID, and the signature's own only after the answer.

**Fix.** A signature is settled as any other answer is. The wait for a poll beside the spend has gone.

**Test.** `TestAStoreThatLosesOnlyASignaturesOwnCommitSignsNoJobAgain` in `internal/node/jobs`, and the model in `witness`, whose IDs may now always be in doubt.

**Cost.** One more trip to the parties, and one to the database unless the gateway is alone. [The design](../job-outcomes.md) has the figures, and the rivals.

State: fixed
