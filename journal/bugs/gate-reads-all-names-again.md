# A party that has lost its place in a coordinator's freezes reads all their names before it serves it

**Found by** a model tester, on real processes.

A coordinator had 9,000 single freezes, and was 80 ms from the parties, there and back. It signed 1.5 s after its start. With a `.freezes` file that lacked the last five, as a crash may leave it, that took 4.8 s. Release 0.7.0 took 1.4 s with that file. Each was one run, on a busy machine.

**Cause.** A party keeps one place in each coordinator's log. If the log has no such place, the party reads it from the start, 256 names in a round trip, and [its gate](../facts.md) is shut meanwhile. By the code, the same happens at the first start after an upgrade from 0.7.0, when a memo was pruned while the party was away, and when a party restarts that knows of a successor.

**Fix.** While its gate is shut, a party asks for all the names at once, since no signing shares that link. A note has under 16,384, or 280 KB. Earlier places to fall back on would have mended only the first of those four cases.

**Cost.** The same bytes cross, in one message.

**Test.** `TestAPartyThatHasLostItsPlaceInALogFindsItInOneTrip` in `internal/peers/facts`.

State: fixed
