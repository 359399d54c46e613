# `succession check` could not read a clear secret beside a sealed one

**Found by** a model tester, by reading.

**How it showed.** An operator who began to seal its secret with the successor could not run the check on both parties.

**Cause.** One variable names the command that unseals, and both secrets went through it.

**Fix.** That check takes a secret that is in the clear as it is. A party still does not, since its host could then swap a sealed secret.

**Cost.** None.

**Test.** `TestTheRetirementCheckTakesAClearSecretBesideASealedOne` in test/e2e.

State: fixed
