# A handover ended although the new policies lifted a cap

**Found by** a model tester. All seven old operators capped a client at five keys after the new policies were made. The handover ended, and the client made fifty more.

**Cause.** Comparing and carrying policies each had their own list of a client's fields, and neither had the limits.

**Fix.** `policy/restrictions.go` lists the limits once. A handover waits while a new policy allows more than four old ones do, and `succession policy` lowers each limit to what four allow.

**Cost.** None. A cap that fewer than four operators set is carried only into a policy that starts from one of theirs, as with anything else that a minority forbids.

**Test.** `TestASuccessorAllowsNothingThatFourOldPoliciesForbid` in `internal/trust/policy` tries every field. `TestEveryFieldOfAPolicyIsARightOrARestriction` fails for a new field that it does not try.

State: fixed
