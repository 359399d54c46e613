# Damage deep in a file of results went unnoticed until a caller needed it

**Found by** models, by reading. Each copy of a signature could rot in turn, with no alarm.

**Cause.** Only the first page of a log was sampled. A log was scanned at most once in a run, and a read for a peer passed over damage in silence.

**Fix.** A scrubber reads every log, and compares its rows with its index. A read for a peer reports damage too, and a log is scanned as often as new damage is found. Each raises `storage_damaged`, and has the rows copied back.

**Cost.** 1 to 16 MiB/s of reading: enough for a pass in a quarter of the retention, or in six hours, with a minute between passes.

**Test.** `TestDamageThatNoReadMeetsIsFoundEachTime` and `TestALogThatIsCutShortLosesOnlyItsEnd` in `internal/party/results`.

State: fixed
