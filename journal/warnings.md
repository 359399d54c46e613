# Which warnings became safe defaults

**Stands.** Each harm in the first table is still prevented, and so are the first two of the last. [A later pass](caveats.md) covers the rest of the manual.

A reading of the manual at c0fd6de found 26 places where it asks the operator to avoid a harm that the product does not prevent. We went through them for what the product can know, and what a change would break.

## Now prevented

| The warning | Now |
|---|---|
| Restore before creating keys | [Empty disks wait for a restore](empty-disks.md) |
| Call `Client.Close`, and prefer a planned stop to a kill, or lose signatures | [Stored before given](stored-before-given.md) |
| Restart a coordinator after a party is installed beside it | [It has a user of its own](bugs/coordinator-shares-partys-user.md) |
| Install a new cell on every coordinator, or its IDs get `outcome_unknown` | [They get `retry`](bugs/new-cell-id-outcome-unknown.md) |
| Sign no second successor | [The operator's record refuses it](bugs/rival-revisions-with-url.md) |
| During a succession, revoke in both epochs | [`policy await` checks both](bugs/await-ignores-other-epoch.md) |
| Wait before removing the second of the two lowest cells | The cell that is left makes no key, and [a restore mends it](bugs/removed-cell-refills-with-stale-keys.md) |

## Beyond what a node can know

- Whether a backup is the latest, or has left the host, and whether an export has been sent away.
- Whether an ID was compared by a second path, a secret is kept offline, or an old disk was destroyed.
- Whether a key is a real one, under `oncesig dev` or a profile build.
- What `--offline` skips. It exists for when no party answers.
- Whether `outcome_unknown` hides a signature once every copy is damaged or has expired.

## Possible, and not done

| The warning | Option | Why not |
|---|---|---|
| Any user of the host can drain the party | Demand proof of the party's secret | The manual's restart runs as a user who cannot read that secret, so every such script would stop. A drained party still signs if it is one of the last four. |
| `audit verify` exits with 0 despite holes | Make `--strict` the default | The statuses are documented, and a script that checks one party's exports would fail. The report always lists what is unproven. |
| `--safe-to-restart` takes no lock | A lease among the parties | It is a new protocol. Two restarts at once cost the reserves, and no answer. |
| Alarms live in memory | Store them | Each is in the log and has an alert. |
| A refused file may stop the next start | Start on the last good one | The node names the file and the cause. Starting on an older policy could undo a revocation. `--safe-to-restart` [now objects](bugs/refused-file-stops-next-start.md). |
| A removed cell's results are out of reach after 15 minutes, or a coordinator's restart | Keep its addresses in the manifest until `retention` ends | It is a new format, and keeps a cell running for a day after its removal. |
| Parties with different `block_size` cannot all use their reserves | Put it in the manifest | It costs CPU, and no answer. |
