# Lost files of results kept their room, so the party dropped its copies

**Found by** a model tester, on real processes. Each running party got an empty `results/` in turn, under a quota. Every check passed, and 13,000 of 30,000 signatures were lost.

**Cause.** A scan that found a file missing cleared its tallies, but not its size. The store then took itself for full, and left copies out.

**Fix.** A scan first measures what is left of each of a part's files, and only that counts. The anchor of `results/` is also read twice a second, and its loss has every log looked at.

**Cost.** A few small reads each second.

**Test.** `TestLostFilesTakeNoRoom` in `internal/party/results`.

State: fixed
