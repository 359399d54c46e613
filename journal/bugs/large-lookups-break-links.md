# A burst of lookups of large messages cut the coordinator off from its parties

**Found by** a model tester (overload).

Nothing counted the bytes that lookups bring back. Each signer sent all of a 64 KiB message for each lookup, and closed its link once 24 MiB waited. Counting each lookup against the window did not mend it: parties still dropped their links 12 times.

A coordinator now lets each party have 64 lookups that may bring a message of over 2 KiB. For any other, the party says that it has such a message, and neither reads nor sends it. That counts as not having looked, so the lookup is asked again or gets `retry`. A party keeps to the same bound by itself, and sends no large message behind 1 MiB of backlog.

[A later fix](large-lookups-silence-parties.md) replaced the coordinator's part of this.

Tests: `TestLookupsOfLargeMessagesDoNotSwampALink` and `TestLookupsThatFindNoRoomForALargeMessageAskAgain` in `internal/testing/sim`.

State: fixed
