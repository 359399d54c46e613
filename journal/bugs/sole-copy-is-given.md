# A signature that only one party had was given, if no other could take a copy

**Found by** reading, when [rule 30](../stored-before-given.md) was built. A model tester (the core) then showed a wider trigger.

**How it showed.** A request was told `retry` after one party had synced its signature, and its stamp then closed. A retry returned that one copy. The tester got the same for first tries, by pausing three of a stamp's four seats between their shares and the publication. One lost disk then lost 10 of 939 returned signatures.

**Cause.** A party stored a result only into an open seat, under the tags of a request to sign. So that no ID would get `retry` for ever, the coordinator gave the signature when no such seat had replied within about 120 ms.

**Fix.** Nothing is given on one party's disk. The coordinator has that party verify the signature and pass it on to the others, with or without a seat.

| Option | Verdict |
|---|---|
| Say `retry` while a silent seat is hoped for | It leaves the closed stamp, and the same hole after 30 s. |
| The coordinator sends the copy | A lookup's tags cover no message, so it could file another ID's signature. |
| The holder sends it, as a result like any other | One liar's word would become four in a lookup by ID, and could settle open seats. |
| **The holder sends it with the client's tags, and it is filed apart** | Kept. It is shown only for its key and message, so it counts for no more than the holder's word. |

A copy shows that two parties have synced the signature, and is given even if it is the last. Otherwise an ID that is polled would be copied anew each time that all but one party's had expired.

**Cost.** Such a call takes two more round trips, a verification and a sync. A copy is kept for a whole retention period from then.

Such a copy is now one row of [the copying between parties](../copying-signatures.md), and needs neither tags nor a verification.

**Tests.** `TestASoleCopyIsCopiedBeforeItIsGiven`, `TestPausedSignersDoNotLeaveOneCopy` and `TestALookupHasASoleCopyCopiedUnderAnOpenStamp` in `internal/testing/sim`, and `TestACopyCountsForNoMoreThanOnePartysWord` in `internal/party/requests`.

State: fixed
