# Commands that reported success on no evidence

**Stands.** The code is in `internal/peers/presence` and `internal/ops/oncall`.

## The problem

`backup export` and `backup verify` exited with 0 when every party's host refused the connection. The reasoning was that a stopped cluster makes no keys. But it still has them, and a
firewall refuses connections too. We read every operator command for the same fault.

| Command | What it did | Now |
|---|---|---|
| `backup export`, `verify`, with the cluster stopped | Compared nothing, and exited with 0 | Fail without `--offline` |
| The same, after every disk was wiped | "That is all 0 keys that the cluster holds" | Fail: the cluster has lost keys |
| The same, with as many other keys | Passed, since it compared counts | Compare the transcripts' IDs |
| The same, with another party at the admin address | Believed it | Fail |
| `succession check`, on an empty data directory | "The backup has all that the party has" | Fails |
| `audit export`, on an empty directory | Signed an export of no claims | Fails |
| `status`, with parties silent | "No alarms." | Says how many answered |
| `manifest sign`, with no URL | Trusted the operator's own files | [Asks the parties](signed-state.md) |

`status` still exits with 0 when a cell cannot sign, since it has reported that truly. `audit verify` and `audit print` already refused a directory with no export.

We also made `audit export` refuse a journal of which nothing could be read, such as another party's. A test showed that a crash in a party's first write looks the same,
so we took that out. The command says how many bytes it skipped, and `audit verify` finds the missing claims from the co-signers.

## Noticing that all seven disks have gone

Parties remember each other's journal lengths in memory, so a wipe or rollback of all seven raised no alarm.

| What might notice | Verdict |
|---|---|
| A file beside the party's secret | No. The shipped units cannot write there. The secret stands for an enclave's key, and a host could roll such a file back with the disk. |
| A coordinator | Chosen. Beats already carry the lengths, so it runs the parties' own check. It forgets when it restarts, and sees nothing if nothing was ever signed. |
| A backup | Chosen. It outlives every process, and names the keys that are gone. |
| `doctor` | No. It reads only what the host has. |
