# A coordinator that has lost two links says `denied` for a key that signs, and the SDK believes it

**Found by** a model tester.

**Steps.** Operators 1 to 3 disable a key, which goes on signing. Drop the traffic between coordinator 1 and parties 6 and 7. A Go worker lists all three coordinators.

**Result.** From 10 to 20 s after the cut, 200 of 200 calls got "denied: the operators have disabled this key". That coordinator's `/readyz` gave 200, and coordinator 2 signed.

**Cause.** `byVotes` (internal/coordinator/ballot/ruling.go) takes `denials > (Parties-Away)/2`, and `Away` is only what this coordinator cannot reach. The SDK ends a call at the first `Refused` (internal/caller/tries.go).

**Test.** `cut-coordinator-denies-allowed-key.mjs`, for `test/open/run`.

State: open
