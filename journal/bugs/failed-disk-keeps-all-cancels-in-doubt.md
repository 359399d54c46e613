# One party with a failed journal kept every new ID's cancel in doubt

**Found by** a model tester, on real processes.

**Cause.** An unready party gave a seat in every new stamp, and answered no question. To deny a signature takes every seat's word.

**Fix.** A party that has said for 10 s that it is unready gets no seat, whatever the cause (rule 45). Only time in which four others were ready counts, or a successor's first stamp would have just the first four parties to get their keys.

**Cost.** IDs that are made meanwhile have one seat fewer, even once the party is mended.

**Test.** `TestAPartyThatStaysUnreadyGetsNoSeatUntilItIsReady` in `internal/testing/sim`.

State: fixed
