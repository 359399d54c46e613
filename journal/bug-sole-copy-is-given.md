# A signature that only one party has is given, if no other can take a copy

**Found by** reading, when [rule 30](stored-before-given.md) was built.

A request is told `retry` after one party has synced its signature, and its stamp then closes. A retry finds that copy and returns it. No crash can then lose it, but the loss of that one disk can.

A party stores a result only into an open seat, and only under the tags of a request to sign. Refusing would deny for good a signature whose second holder is down, and signatures that earlier releases stored. The cure is to let a party without a seat verify and store a copy, which was not built for lack of time. That is safe only under the tags of a request to sign. A lookup's tags cover no message, so a dishonest coordinator could file another ID's signature under them. Lookups and cancels need the holder's own word as well.

Test, expected to fail: `TestASoleCopyIsCopiedBeforeItIsGiven` in `internal/testing/sim`.

State: open
