# With three parties down, one outbid request holds up its whole batch

**Found by** a model tester, in [the final record at the peak](../runs/final-record.md).

With three down, one vote chooses a signature, so the members tell one another nothing. A member that refused one row, because a retry at another coordinator had outbid it, still waited to hear the other three. Meanwhile it stored and acknowledged no row of that batch. When three members did so, every call of the batch waited until it was 300 ms old, and the coordinator sent the signatures again. No answer was wrong.

**Fix.** A member waits for no votes that it knows will not be sent. Since [a vote takes two seats](../closing-names.md#the-clone), members always send theirs.

**Test.** `TestAnOutbidRowHoldsUpNoOtherOnceTheMembersHaveVoted` in `internal/party/requests`.

State: fixed
