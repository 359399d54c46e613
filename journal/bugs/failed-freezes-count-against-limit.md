# Freezes that never happened used up the limit

**Found by** a model tester.

**How it showed.** One of the four parties that named an owner was down. After 100 tries to freeze 1,000 keys, a group that had no freeze was `denied` any, until the parties restarted.

**Cause.** A party counted each change that it had certified, until that very record came. Every try has other marks.

**Fix.** It counts the targets, [once each](repeated-freeze-uses-up-limit.md), in the table itself. So any number of failures take only the room that the call takes when it succeeds.

**Cost.** A call that is given up keeps that room until the party restarts. A party cannot know that its certificate will never be used, and if the count lapsed, an owner with a dishonest coordinator could gather certificates without bound.

**Test.** `TestARepeatedOrFailedFreezeCountsOnce` in `internal/party/freezes`.

State: fixed
