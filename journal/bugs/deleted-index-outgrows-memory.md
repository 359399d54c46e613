# A running party whose `keys/index/` is deleted loads every key into RAM

**Found by** a model tester.

**Steps.** Set `memory = "64 MiB"`, and make 140,000 keys. Run `rm -r keys/index` under a running party, whose disk is sound.

**Result.** It goes from 42 MiB to 107; with only the files deleted it keeps within its limit. It logs "cannot write the index of keys; keeping them in memory … no such file or directory", and raises `keys_memory_low`. The excess grows with the keys, so the default memory would be passed at a few million. A cgroup would kill the party.

**Cause.** The first write to a deleted directory fails, and `spill` gave up for the whole rebuild after one failed write.

**Fix.** It tries again once another segment's worth of runs has been read. The disk does not repeat the write itself, since that error is how other writers learn that their file has gone.

**Cost.** None.

**Test.** `TestOneFailedWriteKeepsNoRebuiltIndexInRAM` in `internal/keys/store`.

State: fixed
