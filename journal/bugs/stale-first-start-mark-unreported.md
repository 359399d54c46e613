# A `first-start` mark that kept coming back was taken without a word

**Found by** a model tester. A deployment that copies the pinned folder into place at each start brings the mark back each time. Each party deleted it silently. On the day that all seven started on empty volumes, a label got a second key.

**Fix.** A party that has keys, and has been whole, knows that the mark has served. It raises `stale_first_start`, which pages, and `doctor` fails while the mark is in either place. The manual now names both places.

| Option | Why not |
|---|---|
| Refuse to start | All seven would share the fault, so a roll would stop the signing, to prevent a harm that needs seven lost volumes too |
| Leave a second file beside the secret, which says that the mark has served | The deployments that bring the mark back make that folder afresh |
| Let the mark expire | No rule of safety may read a clock |

If all seven operators pass over the alarm, empty volumes with marks are a new cluster to every process, and nothing can tell.

Our first check asked whether the table had keys. After a power cut the log of shares may be empty while the transcripts are being read again, and the test caught that.

**Tests.** `TestAFirstStartMarkThatComesBackRaisesAnAlarm` in `internal/keys`, and `TestDoctorAndStatusReportAFirstStartMarkThatComesBack` in `test/e2e`.

State: fixed
