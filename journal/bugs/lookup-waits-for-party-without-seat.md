# A lookup waits for a dead party that has no seat, for good, if another party is over 300 ms away

**Found by** a model tester.

**Steps.** Kill party 7. Restart the coordinator with party 6 behind a relay of 320 ms. For 35 s, look up IDs of the newest stamp, which has no seat at party 7.

**Result.** Every lookup gets `retry`, `in_doubt`, unheard {7}. A cancel of the very same ID gives `never_signed`.

**Cause.** A lookup begins with `r.Stamp == nil`, so `caseOf` (call/answers.go) takes all seven for seats. Only `worthAskingAgain` attaches the stamp, and it gives up once `age > Deadline/2`, which the first round's wait for party 6 always passes. It does so even for the coordinator's own current stamp. By reading, every such lookup at a short distance costs a second round.

**Test.** `lookup-waits-for-party-without-seat.mjs`, for `test/open/run`.

State: open
