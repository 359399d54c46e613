# With the transcripts lost at all seven parties, nothing says so

**Found by** a model tester (backups and cells).

The parties go on signing from their own shares, and a replaced disk then gets no keys. An alarm on a count of lost runs was tried, and did not fire: a party that still has its shares does not count their runs as lost.

Test, expected to fail: `TestTranscriptsThatEveryPartyHasLostRaiseAnAlarm` in `internal/keys`.

State: open
