# A running party whose `keys/index/` is deleted loads every key into RAM

**Found by** a model tester.

**Steps.** Set `memory = "64 MiB"`, and make 140,000 keys. Run `rm -r keys/index` under a running party, whose disk is sound.

**Result.** It goes from 42 MiB to 107; with only the files deleted it keeps within its limit. It logs "cannot write the index of keys; keeping them in memory … no such file or directory", and raises `keys_memory_low`. The excess grows with the keys, so the default memory would be passed at a few million. A cgroup would kill the party.

**Cause.** `inDir` still takes the directory to exist, and makes it again only for the write after one that fails (`internal/host/disk/disk.go`). `spill` gives up for the whole rebuild after one failed write (`internal/keys/store/open.go`).

**Test.** `deleted-index-outgrows-memory.mjs`, for `test/open/run`.

State: open
