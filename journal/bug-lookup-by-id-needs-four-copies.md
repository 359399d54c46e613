# A lookup by ID alone gets `message_needed` for a signature that exists

**Found by** the independent checker, after a member was paused during publication, and while parties were dropping messages for want of room.

A signature does not name its ID, so fewer than four parties could pass another's off as this one's. With fewer copies in reach, the lookup must bring key and message. A seat that met another message first, or a party that was down, has no copy. Where the four would soon be there, the lookup now [waits for them](bug-lookup-races-publication.md).

`message_dropped` says that no party has the message, so it takes a reply from all seven. While one is out of reach, or fewer than four still have the signature, the answer is `message_needed`, which asks the same of the caller.

**Test.** `TestThreePartiesCannotAnswerALookup` and `TestASeatThatMetAnotherMessageKeepsNoResult` in `internal/testing/sim`.

State: no fix
