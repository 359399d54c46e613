# A late copy of a freeze undid a thaw, through one party that had missed it

**Found by** a model tester.

A freeze's first try was slow, and its repeat succeeded and was thawed while party 7 was paused. The first try then reached party 7, and froze the key at all seven.

**Cause.** A gateway gave each try a mark of its own. Each party kept a late one out only by its own table, and whatever one party stores spreads.

**Fix.** [A freeze's mark is chosen once](../identity-of-freezes.md), before its first try: `/v1/frozen` gives a `next_mark`, and the SDK uses it. For a freeze that brings only the latest `mark`, a party first copies three peers' logs, and so has every thaw that is done.

**Cost.** That older kind of freeze takes one more round trip between the parties, and [can still undo a thaw that is under way](late-freeze-meets-its-thaw.md). Replies of `/v1/frozen` are about 30 bytes longer for each key.

**Test.** `TestNoTryOfAFreezeOutlastsItsThaw` in `client`, `TestAllTriesWithANextMarkAreOneFreeze` in `internal/node/apiserver`, and `TestALateCopyIsKeptOutByAPartyThatMissedTheThaw` in `internal/party/freezes`.

State: fixed
