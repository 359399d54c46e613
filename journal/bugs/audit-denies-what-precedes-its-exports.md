# `audit find --until` said "not signed" of a time before its first export

**Found by** a model tester, on real processes.

With the older exports moved to an archive, it found nothing, and exited with 0.

**Cause.** Without `--since`, the time that was due began with the first export given.

**Fix.** With `--until` alone, all earlier time is due. The command also says where late chains begin.

**Cost.** A search of a window needs `--since` beside `--until`.

**Test.** `TestASearchUpToATimeFailsIfTheExportsBeginLate` in `internal/ops/audit`.

State: fixed
