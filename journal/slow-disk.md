# Signing past a slow disk

**Stands.** The code is in `internal/party/spend`.

## The problem

Every receipt waited for its sender's fsync. With three parties down there is one lane, so one disk that took 300 ms put every request past the promise: 0% in time. Yet no nonce's safety rests on the journal. Only the alarms and the audit do.

## Options

| Option | Outcome |
|---|---|
| Never wait for a disk | A throwaway build kept 100% in time. But shares could leave that no journal records, and a power cut would look like a rollback. |
| Always send an unsynced receipt, and a synced one later | Not built. It needs no timer, and doubles the receipts and their wake-ups on healthy disks. |
| Release on three of four synced | Not built. It bears one slow disk, not two. |
| **An unsynced receipt after 10 ms; release on two synced** (`5b1e4c5`) | Chosen. A healthy disk sends what it always did, and a slow one adds 10 ms. |

An unsynced receipt carries the length zero, so peers and the audit remember nothing that a power cut could take back. `TestPowerLossAfterUnsyncedReceiptsAccusesNobody` cuts the power under two such members, signs on, and audits the real exports.

The backlog holds a million requests, which is 35 s of the peak. With three parties down, a hung party must go on signing for as long as it hangs.

## Result

30,000/s in three sites, three parties killed at 2 s, on one crowded machine through the harness's proxies. One run, at `a6f0f81`.

| Window | Disks | Within 250 ms |
|---|---|---|
| 0 to 10 s | The kill; one takes 300 ms from 5 s | 99.19% |
| 10 to 20 s | Two take 300 ms | 100% |
| 20 to 50 s, each of three | One hangs for 20 s from 22 s | 100% |

## The other places where a disk could stop signing

| Place | What happened | Now |
|---|---|---|
| A draw | Its pairs counted as on their way until the chunk was read, so nothing else refilled the lane | The lane stops counting on it after a round trip and 50 ms |
| Inquiries | Recalls that waited for the disk used up a coordinator's quota, and then takeovers got no answer | Once a read is a second old, such questions are answered `Unread`, and the rest as usual |
| Second receipts | One for a finished spend looked like the first for a new one, and would have filled the lane's bound on those | The lane remembers such tickets |
| The deed, new chunks, policies | Written by jobs that nothing waits for | Unchanged |
