# The log of freezes grew without bound

**Found by** a model, by reading. A test that froze and thawed the same paths showed it.

**Cause.** No record was ever dropped, and nothing counted the log against the disk.

**Fix.** Each time that a log of over 1 MiB has doubled, the party writes it anew without the records that later ones have outdone. It does so if that halves it, and if the rest fits in the freezes' share of memory. A party also certifies no new freeze once its volume has under two thirds of the margin free, and under 128 MiB. Thaws go on.

**Cost.** Peers read a compacted log again. Each change that is in force keeps its own certificate, so a million single freezes still take 400 MB, and such a log is not compacted.

**Test.** `TestTheLogDoesNotGrowWithFreezesThatHaveEnded` and `TestACrampedPartyCertifiesOnlyThawsAndRepeats` in `internal/party/freezes`.

State: fixed
