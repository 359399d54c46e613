# A lookup by ID alone gets `message_needed` for a signature that exists

**Found by** the independent checker, after a member was paused during publication, and while parties were dropping messages for want of room.

A signature does not name its ID, so fewer than four parties could pass another's off as this one's. With fewer copies in reach, the lookup must bring key and message. A party that was down has no copy. Where the four would soon be there, the lookup now [waits for them](lookup-races-publication.md).

While the parties that are away could make up four holders, the answer is `retry`, [in doubt](../only-proofs-are-final.md). So `message_needed` is now true whenever it is given, and what is left is that a caller must bring the message.

**No rule for the coordinator can fix that.** Three honest holders and four parties without the result give the same replies as three liars that show another ID's signature. Only other stored evidence could tell them apart.

Two causes of too few copies are mended: [a race](raced-result-has-few-copies.md), and [a crash that lost a result's key](lookup-by-id-fails-after-power-cut.md). To do with fewer than four, each result would have to carry its four signers' own signatures on the ID and R, with a proof of its place in their batch. That is a new stored format several times the size, and is not built.

**Test**, expected to fail: `TestALookupByIDNeedsOnlyOneSigner` in `internal/testing/sim`. `TestThreePartiesCannotAnswerALookup` shows why three parties' bare word will not do.

State: open
