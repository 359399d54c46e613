# A call to create keys waits eight seconds, and then names the wrong way out

**Found by** the [sagas](../sagas.md), in seeds 11826, 11896, 19756 and 21099.

An old epoch and every note go back to before the handover, and that epoch makes a key. It is then retired without another handover. The successor rightly makes no key, since that label would seem free. But a client with a deadline of 3 s learnt only that its call had ended. After 8 s it was told to restore a backup, and none has that key.

**Cause.** A party that is proved to lack keys answers like one whose import is near a cap, so the coordinator tried again until its own limit. The advice was written for a first epoch.

**Fix.** When t parties say so, the call is refused after four tries, as it already was on the coordinator's own doubt. The refusal names each way out: a repeated handover, a restore, or deleting the notes.

The saga had demanded a key without any of those. It now demands that refusal, deletes the notes, and then demands the key. Its `retire` does not run all of `succession check`, which by reading would have refused this retirement.

**Test.** `TestSagasThatOnceFailed` in `internal/testing/sim`.

State: fixed
