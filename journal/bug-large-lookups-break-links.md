# A burst of lookups of large messages cuts the coordinator off from its parties

**Found by** a model tester (overload).

Nothing counts the bytes that lookups bring back. Counting each lookup against the window did not mend it: parties still dropped their links 12 times.

Test, expected to fail: `TestLookupsOfLargeMessagesDoNotSwampALink` in `internal/testing/sim`.

State: open
