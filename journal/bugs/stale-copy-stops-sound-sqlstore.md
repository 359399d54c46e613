# One job that is sent to a stale copy stops the sound `sqlstore` too

**Found by** a model tester, on real processes.

A worker that has been idle meets a snapshot, and is refused. Back at the sound server, every worker is refused.

**Cause.** Only a new writer asks the parties before it leaves a mark.

**Left to try.** The same poll as for [the restored store](restored-sqlstore-signs-before-it-asks.md).

**Test.** `test/open/testdata/campaign/stale-copy-stops-sound-sqlstore.mjs`.

State: open
