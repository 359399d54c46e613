# Freezes that other parties certify take a smaller party past its memory

**Found by** a model tester.

**Steps.** Give one party `memory = "64 MiB"`, which it accepts, and leave six at the default. Raise an owner's limit with `policy limit --freezes 1000000`. Freeze a million paths.

**Result.** Every call succeeded. The party took 107 MiB, and 99 MiB after a restart, with no alarm. The same calls as thaws left it at 48 MiB. Under a cgroup of that size, it presumably could not start.

**Cause.** Only certifying looked at memory, and any four parties certify. Every party kept every valid record's targets in RAM.

**Fix.** A table that outgrows its share of memory moves to sealed segments in `frozen/`, in the format of the keys' index. Each start makes them anew from the log. If a read fails, the party says that it is unsure, and builds the table again. If the log has lost records too, it signs nothing until peers have given them back. The party of the case now peaks at 67 MiB, its program's pages included, and at 55 after a restart.

We did not refuse freezes once any party is full, since one party could then stop them all.

**Cost.** None for a party whose freezes fit. One whose freezes do not may read its disk for a signature, now and then in a step.

**Test.** `TestAPartyObeysMoreFreezesThanFitInItsMemory` and `TestASmallPartyGetsBackWhateverItLoses` in `internal/party/freezes`.

State: fixed
