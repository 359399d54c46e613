# A hung disk raised no alarm while it hung

**Found by** a model tester (storage).

After 130 s of a hang, 60 of them standing aside, `status` printed "No alarms."

**Cause.** Alarms were raised at the end of a job that reads the disk. A full journal backlog was in no alarm at all, and left the party ready.

**Fix.** A timer raises them. Disk work that has been out for 20 of its turns, or 10 s, raises `disk_failing` and makes the party report that it is not ready. Counting turns keeps a paused process from blaming its disk. The party still signs if it is one of the last four, until either backlog is full, which raises `storage_full`. Messages that the backlog had no room for raise `short_retention`.

**Tests.** `TestAHungDiskRaisesAnAlarmWhileItHangs`, `TestAPauseOfTheProcessIsNoHangOfItsDisk`, `TestDroppedMessagesAreCounted`, and `TestAPartyWhoseDiskFailsDoesNotDrain` in the simulator.

State: fixed
