# With the transcripts lost at all seven parties, nothing said so

**Found by** a model tester (backups and cells).

**How it showed.** The parties went on signing from their logs of shares, and `status` was clean. A replaced disk then got no keys, so the keys died with the fourth one.

**Cause.** A party logged one warning and asked its peers, and nothing watched whether they ever answered. A first try at an alarm counted only the runs whose shares were gone too, and so never fired.

**Fix.** The store counts every transcript that it once had and now lacks. The count is in the party's status, and `status --safe-to-restart` fails while it is not zero. If it has not fallen for ten seconds, the party raises `transcripts_lost`. A running party read only one batch of transcripts a minute, so it would have taken hours to miss them all. It now reads them all at once when one is damaged, and [looks for files that have gone](deleted-transcripts-pass-for-safe.md) when it is asked for its status.

`party drain` is left as it was. It speaks of stopping, which loses no key, and the cure needs a party stopped.

**Tests.** `TestTranscriptsThatEveryPartyHasLostRaiseAnAlarm` and `TestTranscriptsThatAreDamagedUnderRunningPartiesAreAllMissedWithinMinutes` in `internal/keys`, and `TestObstacles` in `internal/ops/oncall`.

State: fixed
