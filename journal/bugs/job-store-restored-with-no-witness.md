# A job store that is restored where no note shows it can sign its latest jobs again

**Found by** a model, while fixing [the restores that a gateway can see](restored-job-store-signs-again.md).

A gateway's note shows that the store has gone back. No note does so, in time, in these cases:

| Case | Why it is open |
|---|---|
| The notes are restored with the store, as from a snapshot of one machine | Store and gateways are then byte for byte what a power cut would have left, and must go on. The parties learn no job's name, so cannot tell either. |
| Only gateways that have noted nothing since the copy reach PostgreSQL in the first two seconds | The store cannot tell an absent gateway from a dead one. Waiting for all would let one dead gateway stop every job after any restart, and would still miss one that was added since the copy. |
| Such a gateway, or one with no note, is the first to reach a restored file, or a dump of 0.6.0's | No server has started, so nothing says to wait. A running gateway with a later note stops it within a second. |
| The store is `sqlstore`'s | A worker has no disk of its own that the library knows of. It notices only promotions, later dumps and recoveries at a new address. |

**Test.** `TestAStoreThatIsRestoredWithEveryNoteTakesNoLostJob` in `test/interop` shows the first, and is expected to fail.

State: open
