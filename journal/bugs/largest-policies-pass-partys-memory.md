# The largest policies took a party far past the `memory` that it asked for

**Found by** a model tester, on real processes. With 64,000 disabled keys in each of seven policies, a party with 63 MiB and a new disk reached 97 MiB.

**Cause.** The party put its own policy on the audit record with an event for each key, after comparing two maps of them all. Its watcher also kept the 4.5 MB file twice. The report blamed the watcher, but mending that alone left peaks of 75 and 108 MiB.

**Fix.** Disabled keys are compared in their sorted lists, and go 256 to an event. The watcher keeps only a hash of each file. Three runs then peaked at 57, 63 and 63 MiB.

**Cost.** One line of an export can now list several disabled keys, as those of other events do.

**Not shown.** Seven such policies still take 28 MiB, which the least `memory` does not count. The runs had no load, and no policy with tens of thousands of clients.

**Test.** `TestTheLargestPolicyIsRecordedWholeInLittleMemory` in `internal/party`.

State: fixed
