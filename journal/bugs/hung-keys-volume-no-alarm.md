# A hung `keys/` stopped all making of keys, and raised no alarm

**Found by** a model tester, who held one party's syncs under `keys/`.

**Cause.** [The watch for a hung disk](hung-disk-no-alarm.md) was handed to the journal, the results and the reserve, one by one. The keys and the copies of policies were left out.

**Fix.** The party wraps its host once, before it opens anything, so no store can be left out. Such a party raises `disk_failing` after 10 s, and still signs if it is needed.

**Test.** `TestAHungVolumeOfKeysRaisesTheAlarm` in the simulator.

State: fixed
