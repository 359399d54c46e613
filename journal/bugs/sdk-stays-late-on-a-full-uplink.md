# The SDK stays late on an uplink that is nearly full

**Found by** a model that [checked the loosened tests](../loosened-tests.md), and raised one's load. It is shown in the SDK's model only, and was not tried on real packets.

A caller makes 180 calls a second to three coordinators, whose connections share its uplink fairly. The uplink stalls for a second. If it was 75% full, nearly every call was still late a minute later, in two seeds of ten.

**Cause.** In a jam, an answer waits for the word that it is synced for twice the last answer's lag. That answer may have come by a link with a shorter queue. So answers were handed over too soon, and the hand-overs kept the uplink full.

**Fix.** In a jam, an answer waits 1.2 s while its coordinator is talking and ready. All ten seeds now recover at 75% and at 80%. To wait without limit gained nothing more, nor did moving no call in a jam.

**Cost.** In a jam, a coordinator that talks but never says that an answer is synced holds that call for up to 1.2 s.

That left four seeds of ten late at 85%. The rest of the cause went with the hand-overs themselves, when [the seats began to vote](../votes-callers.md).

**Test.** `TestACallerRecoversFromAStallOfItsSharedUplink` in `internal/caller`, at 75% and 85%.

State: fixed
