# Three leads on damaged disks

**Found by** a model, by reading, while it fixed related bugs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `backup export --offline` passed with `keys/confirmed` damaged, and called known keys unconfirmed | Only a running party's count showed the loss. | It fails if some run is unconfirmed while that log has unreadable bytes, or is shorter than the index says. | `TestAnOfflineExportNamesADamagedLogOfStandings` |
| `verify --offline` and `restore` passed a backup whose export had named damage | The backup did not record it. | Such an export first writes the file `doubted`. Verify and restore exit with 1 until an export passes, or the operator deletes it. | `TestAnOfflineExportNamesADamagedLogOfFreezes` |
| After `keys/` was deleted at a running party, a restart forgot a failed restore, a successor, or that its epoch was passed over | The party wrote its logs again, but not those small files. | It looks for them whenever it looks for the logs, and writes them first. Guards fail while it cannot. | `TestARunningPartyWritesLostMarksAgain` |

**Cost.** A write that a crash tore looks like damage. So a party that has one, and a run that was never confirmed, passes only an export that is not offline.

Nothing shows the clean loss of records of standings that the index does not cover yet. An offline export from a sound but stale disk removes `doubted` too.

State: fixed
