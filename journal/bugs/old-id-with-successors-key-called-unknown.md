# An old epoch's ID, sent with a successor's key, gets `outcome_unknown`, and a cancel of it stops nothing

**Found by** a model tester.

**Steps.** Take a stamp, and sign ID 1. Hold a succession to the end of step 5, and make a key in the successor. Send ID 1 with that key. Cancel ID 2 with that key, and then send ID 2 with the old key.

**Result.** ID 1, which is signed: `outcome_unknown`, "send the same message under a new ID". The cancel: 200, `outcome_unknown`; ID 2 was then signed for the first time.

**Cause.** A party says `Outlived` (internal/party/check/check.go, `missing`) before it looks at the seat or the results (party/requests/questions.go, `find`), and marks nothing. `objection` (coordinator/call/refusals.go) makes that final for the whole ID.

**Test.** `old-id-with-successors-key-called-unknown.mjs`, for `test/open/run`.

State: open
