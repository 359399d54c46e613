# Three leads about disks and `Signer` that break no promise

**Found by** models, by reading. They were judged by reading too.

| Lead | Why it is no bug |
|---|---|
| Damage deep in an older file raises no alarm until it is read | For results it was one, and [is fixed](silent-damage-uses-up-copies.md). The journal has no copy to be mended from, and each export reads what is new in it. |
| A user's disk quota is not in a party's budget | A write that it refuses [raises `disk_failing`](results-unwritable-no-alarm.md), and the party acknowledges nothing. `results_quota` and `journal_quota` keep a party under it. |
| The SDK's `Signer` passes `outcome_unknown` up | The remedy is the same message under a new ID, and each call of its `Sign` makes a new ID. |

State: no bug
