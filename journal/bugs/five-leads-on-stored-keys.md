# Five leads on stored keys

**Found by** model testers, by reading. Each then showed in a test.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `keys/` was deleted at a running party, `--safe-to-restart` passed while export failed | Only transcripts and the index were watched. | The logs of standings and ballots are read again, a file at a time, and written anew from RAM and the index. Guards fail until then. Locks whose files have gone are written again. | `TestARunningPartyWritesLostStandingsAndBallotsAgain`, `TestARunningPartyWritesALostLockAgain` |
| A half-refilled party that lost `keys/confirmed` passed for whole, and a label got a second key | Keys with no such log counted as all the keys. | Such a disk now counts as a `first-start` mark does: only with every peer's. Copies of keys with no revision leave a mark, so they do not pass for a disk of 0.2.0. | `TestAHalfRefilledPartyThatLosesItsStandingsIsNotWhole`, `TestCopiesOfKeysWithNoRevisionPassForNoOlderRelease` |
| A failed write in a merge discarded a sound index, and paused signing | `EIO` from the new segment was taken for damage to the old ones. | Errors in writing are told apart. | `TestAFailedWriteInAMergeKeepsTheIndex` |
| A listing of all groups read the whole of a denied one | It skipped to the group's name and a zero byte, which in the index comes before that group's labels. | It skips past them. | `TestAListingOfAllGroupsReadsNoneThatIsDenied` |
| `transcripts_lost` was raised before any peer had been asked | A search for losses counted as one loss, which never fell. | The alarm counts only what was found. Guards still wait for the search. | `TestALongSearchForLostTranscriptsRaisesNoAlarm` |

**Cost.** A party that has lost `keys/confirmed`, while all the others have lost their disks, now needs a restore, which may be of its own export. A status call reads up to 256 KiB more, once a second at most.

State: fixed
