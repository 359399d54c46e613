# A party's bound on large replies watched the wrong connection

**Found by** reading.

**How it showed.** Only in a test of the links. A party is to send no large message of a lookup behind 1 MiB of backlog. It saw no backlog however many waited, so only the coordinator's own restraint kept it from closing the link at 24 MiB.

**Cause.** [Those messages moved](large-lookups-silence-parties.md) to another connection, and the bound went on reading the urgent one.

**Fix.** It counts both.

**Cost.** None.

**Tests.** `TestAPathShowsTheLargeFindingsThatWait` in `internal/host/process`, and `TestNoLargeMessageJoinsABacklog` in `internal/party/requests`.

State: fixed
