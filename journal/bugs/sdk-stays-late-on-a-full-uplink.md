# The SDK stays late on an uplink that is nearly full

**Found by** a model that [checked the loosened tests](../loosened-tests.md), and raised one's load. It is shown in the SDK's model only, and was not tried on real packets.

A caller makes 180 calls a second to three coordinators, whose connections share its uplink fairly. The uplink stalls for a second. If it was 75% full, nearly every call was still late a minute later, in two seeds of ten.

**Cause.** In a jam, an answer waits for the word that it is synced for twice the last answer's lag. That answer may have come by a link with a shorter queue. So answers were handed over too soon, and the hand-overs kept the uplink full.

**Fix.** In a jam, an answer waits 1.2 s while its coordinator is talking and ready. All ten seeds now recover at 75% and at 80%. To wait without limit gained nothing more, nor did moving no call in a jam.

**Cost.** In a jam, a coordinator that talks but never says that an answer is synced holds that call for up to 1.2 s.

**What is left.** At 85%, four seeds of ten still have 187 to 878 of some 900 calls late, and some calls are late with no stall. With only one coordinator, one run of eight stayed late at 80%. The cause is not traced.
The model's other uplink is one queue, which carries even a closed connection's bytes and holds up no handshake. Before this fix it stayed full from 80%, with the caller redialing throughout. That was not run again.

**Test.** `TestACallerRecoversFromAStallOfItsSharedUplink` in `internal/caller`. It must hold at 75%, and is expected to fail at 85%.

State: open
