# Once a handover had been tried, an export passed without the keys of unheard parties

**Found by** a model tester, on real processes.

Four parties were on old disks and three were down. `succession run` rightly waited, but `backup export` then called a backup whole that lacked a key.

**Cause.** A party that had been shown a successor named no unheard peers, since only the handover could be told which are lost for good.

**Fix.** It names them all the same. `backup export` and `verify` take `--gone`, as the handover and the retirement check do.

**Cost.** After a handover with `--gone`, the old backup's export needs that flag too.

**Test.** `TestAnExportWaitsForUnheardPartiesAsTheHandoverDoes` in `test/e2e`.

State: fixed
