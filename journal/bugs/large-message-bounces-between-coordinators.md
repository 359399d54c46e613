# Over a thin uplink, the SDK sent a large message to and fro until its time was up

**Found by** a model tester (clients).

A message of 64 KiB at 2 Mbit/s failed 13 times of 16. A coordinator says nothing until it has the whole call, so each seemed silent in turn. A call that [comes back to a coordinator](sdk-stops-signing-after-reroute.md) waits longer there. Such a message may still be sent three times.

Test: `TestACallThatIsSlowToSendDoesNotGoToAndFro` in `internal/caller`.

State: fixed
