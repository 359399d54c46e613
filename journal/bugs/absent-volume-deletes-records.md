# A party whose volume was away for seconds deleted its records when it returned

**Found by** a model tester, on real processes. Each party's volume was unmounted for five seconds, in turn. All 20,000 returned signatures were then gone, with half of the unexported journal.

**Cause.** `Dir.Volume` alone skipped the check of mounts, so it measured the small disk beneath. The party cut its room to fit that. The deletions failed, were kept, and succeeded once the volume was back.

**Fix.** `Volume` makes the same check as every other call, before and after, and a party keeps its last division of the room while that fails. A running party also watches the volumes that hold its secret as well as its data. It left those out, since it can leave no note for them.

**Cost.** A few more `stat` calls each second.

**Test.** `TestNothingIsReadOrWrittenWhileAVolumeIsAway` and `TestNothingIsWrittenOnceTheVolumeBeneathHasGone` in `internal/host/disk`.

State: fixed
