# What each release changed, up to 0.7.0

This is the changelog as 0.7.0 had it. The present one keeps only the steps to upgrade.

## 0.7.0

Commit `5ab77c87`. This release only fixes faults. [The journal](../bugs/README.md#fixed) has each one, with its cost.

### To upgrade from 0.6.0

All stored data opens as it is, but for a file of jobs, which is migrated. **0.6.0 cannot use that file afterwards.**

1. Change your programs as in the table below. 0.6.0 accepts each change but `AcceptLoss`.
2. Install the systemd units or the Kubernetes manifests again. Under another supervisor, a party whose `data_dir` is on a volume needs a lasting, writable place for [`volume_note`](../../docs/operate/routine.md#separate-volumes), or it does not start. So does a coordinator for [`keys_note`](../../docs/reference/configuration.md#coordinator), or it makes no key.
3. Give a [job store](../../docs/use/signing.md) to each gateway that serves Vault's API, which signs nothing without one. As you upgrade a gateway that has a store, give it a lasting, writable place for `jobs.note`, or its jobs get `retry`. Under systemd, set `note = "/var/lib/oncesig-coordinator/jobs.note"` in `[jobs]`. 0.6.0 refuses that setting.
4. If the job store is a file, keep a copy of it, and let each gateway write its directory, with room for a second copy. Jobs get `retry` during the migration. Upgrade all the gateways that share a file together, just after the fourth party, since the first to start takes it from the others.
5. Upgrade the nodes [in two halves](../../CHANGELOG.md#upgrading-across-a-wire-version), since the wire version is now 7. Begin with the latest revision of the manifest at every party, and replace no disk meanwhile. Upgrade every tool and client that reads the manifest before its next revision, which may have the new field `listed_since`. Upgrade programs and commands that freeze with a client's own secret just after the parties, since 0.6.0's refuse their new marks.
6. Install `deploy/alerts.yml` and `deploy/haproxy.cfg` again. HAProxy needs [more CPU and descriptors](../../docs/operate/install.md#gateways-behind-a-balancer).
7. Repeat any import that has failed and that you still want. Dump a PostgreSQL job store anew, since only a gateway with a note notices the restore of an older dump. During a succession, export the old epoch's backup again.
8. Where `keys export receive` was ever interrupted, shred the hidden file that it left beside `--out`.

| If a program | Do |
|---|---|
| Thaws over HTTP or gRPC | Give each key's [`mark`](../../docs/use/keys.md#thawing). A thaw without one is `invalid`. |
| Signs jobs with a package, the Go SDK or the command | [Set its job space](../../docs/use/signing.md#moving-between-gateways). Otherwise it sends no job until every gateway on its list has answered with the same one. An empty job space is refused. |
| Reads finished jobs with `SignJob` while their keys are frozen or disabled, or the cluster is down | Read them with `CancelJob`. `SignJob` now gives `ErrDenied` or `ErrRetry` then. |
| Uses `sqlstore` | Call `AcceptLoss` after every failover, to a synchronous standby too. |
| Runs `backup export` while no coordinator runs | Start one, or give `--offline`. |
| Gives `jobs prune --older-than` an age in `m` alone | Give days or seconds. |
| Runs `audit verify` without `--strict` | Expect status 1 for a gap, or for `uncovered`. With an export that was made on the side, give the regular series too. |
| Collects the report of `oncesig status` in an outage | Add `\|\| true`. It now exits with 1 if a cell cannot sign. |
| Runs `audit find --until` | Export first. It fails unless the exports reach that time. |
| Runs `party drain` as neither root nor the party's user | Begin with `sudo -u oncesig`. |
| Runs `audit find` after a succession | Give the earlier epochs' exports too, or `--without-cell`. |

### What behaves differently

| Where | Now |
|---|---|
| Clients | Each refuses a reply that names another job, request ID, key or label. Python's client may be shared across a fork. |
| gRPC calls, but for the stream | Unknown fields are refused, as in JSON. |
| `GET /v1/keys?label=` | It gives `unknown_label` if no key has that label. |
| A thaw that a later freeze has overtaken | It gets `id_conflict`. |
| A frozen key | A repeated job or Transit call is `denied`. Its paths are reported as frozen, with `inherited`. |
| The limit on freezes | It counts each key or path once. Past a burst of 200,000, repeated changes are paced at 100 keys a second. |
| The labels of a failed import | Only a repeat of that import, while it is allowed, can use them. Other calls are `denied`. |
| `status --safe-to-restart`, `party drain` | They fail while a party holds anything only in RAM. The first also fails while a party has no room for its copies, or if its coordinator cannot see a listed cell, or a living epoch that `--epoch` does not rule out. |
| `backup export`, `backup verify`, `succession check` | They cover freezes as they do keys. Never delete a damaged `freezes-*` file, since export mends it. |
| A party's stored signatures and freezes | It rereads them slowly, raises `storage_damaged` for any damage, and copies those back. It deletes nothing while a volume is away. |
| A client's limits | They outlast `revoke-client` and `policy init --lost`, and a handover waits for them. |
| `audit find`, `audit print` | They fail if two parties' exports leave out the same time. |
| `never_signed`, `cancelled`, `not_found` | They take the word of every party of the ID's stamp. While one is away the call is in doubt, and a gateway's cancelled job ends as `withdrawn`. |
| A failed `keys create` | The parties finish it once all seven are up, so its keys may appear although the caller gave up. |
| `succession check` | It needs `--gone N` for a new party that is lost for good. |
| Listings, and keys that the parties lack | They get `retry` [while a party or cell that could know better is unheard](../../docs/use/keys.md#when-a-key-is-called-unknown). Known keys sign with any four. |
| A job store that may have lost jobs | It takes no new name until `oncesig jobs accept-loss`, or `AcceptLoss` in `sqlstore`. That follows damage, a restored dump, `pg_upgrade`, or [a failover with no synchronous standby](../../docs/use/signing.md). Leave the rows whose `job` begins with `oncesigmark` in `sqlstore`'s table. |
| A gateway with no job store | It gives `wrong_job_space` to a call that names one, and clients try their other gateways. |
| A disabled child's address | The packages refuse to give it. |
| A thaw while a cell is down | It gets `retry`, and does nothing. |
| A removed cell | It serves only while it is linked to a listed one, and its IDs get `retry` while any listed cell is down. Once listed again, it waits for the freezes of a cell that stayed. |
| A cell that is behind in copying keys, or whose disks hang | Coordinators hand out another cell's stamps. With no other, hung disks fail `/readyz`. |
| `manifest sign` | It refuses to remove a cell while the one that stays has keys or freezes only in RAM. |
| A gateway with a job store | It notes the store's last commit, and so notices a restore across its own restart. It commits once a second even when idle. After PostgreSQL starts, jobs wait for a gateway that has a note, and up to 2 s for the others. |
| The files that `jobs.postgres` names | Relative paths start at the configuration's directory. The files are read for each connection. |
| `keys import` | It judges the whole import against a cap before it stores any key. |
| Keys that would take the room that signing needs | They get `retry`, and the party raises `keys_disk_low`. |
| A party that has lost `keys/confirmed/` | If it is running, it writes that again. Otherwise it needs a whole peer or a restore before it counts as having every key. |
| `backup export --offline`, `succession check` | They fail if the party's log of freezes is damaged, or is on an unmounted volume. The export also fails for a damaged `keys/confirmed`. Any export from such a party leaves a file `doubted-*`, and `verify` and `restore` exit with 1 until an export passes. |
| `audit export` | It writes its file, but exits with 1, if the party has deleted records that its series lacks. |
| A freeze's mark | Its count follows the clock of the gateway, or of a client with its own secret. |
| A new or wiped cell | It takes keys only from a listed cell that has four parties up. |
| `policy await --group` | It needs `--spelling-checked` while keys cannot be listed. |
| `rate_limit` | A call is charged once, however it names its keys. `CreateKeys` of over 1,000 labels waits the limit out. |
| The Go SDK's jobs | A slow one goes to a second gateway too. Under overload, few are repeated. |
| The packages | TypeScript sends a burst a few calls at a time, and depends on `p-limit`. Python follows `SSL_CERT_FILE`. |
| The Go SDK's request IDs, and other calls with tries | **Each takes one more round trip to its signers,** so that a cloned caller gets one signature. Callers whose fourth party is over 80 to 110 ms away miss 250 ms. |
| An ID at another coordinator than the one that gave its stamp | It takes one more round trip, so that a cloned party gives it one signature. |
| Cancels and lookups | They end although up to three operators refuse the client or key, or a party missed the cancel. |
| Keys that every party has lost | A coordinator that has seen them makes no key, lists none and calls none unknown, until they are [restored or given up](../../docs/runbook.md#keys-lost). |
| `succession run` | It waits for old parties that the others have not heard since they started. Name those that are lost for good with `--gone`. |
| An import that every operator has withdrawn | It frees its labels and its place in a cap. One that 0.6.0 left unfinished counts as withdrawn until it is repeated. |
| A label that 0.2.0, or a restore by 0.5.0, left with two keys | It gets `retry` until one key is disabled. A handover waits for that too. |
| `backup export` | It reads every file of the backup each time. `--full` also checks the signatures again. |
| `keys export deal` | It refuses a label that names another key. |
| Making keys near a cap | Calls take turns, and may get `retry`. |
| Signatures, when room is short | Only the largest clients' go early. Those of earlier releases count as one client's. Copies keep a sixteenth of the room. |
| Freezes | Those that do not fit in a party's memory go to `frozen/`. Their log is compacted. A party whose disk is nearly full certifies none. |
| Calls about freezes, single keys and vouchers | They are answered within a second. A change that gets `retry` goes on, and its repeat succeeds. The SDK may then take up to 8 s, whatever its timeout. A client has four calls of a kind with over 8 keys under way. |
| A party that has refused its policy or manifest file | `--safe-to-restart` fails for it. |
| Vault's `sys/health` | It says sealed at a gateway with no job store, or whose store has failed for 3 s. |
| A job whose cell is down | Its cancel ends as `withdrawn` after 2 s, if another cell is up. |
| A lookup by ID alone | For signatures made by this release, one signer is enough. That adds about 6% to the traffic between nodes, and 18% to a signer's stored details. `message_needed` takes the word of all seven parties. |
| Marks in `keys/`, and `keys/succession/` | A running party writes lost ones again, so stop it before you delete one. |
| Freezes that every party has lost | Each coordinator keeps up to 4 MiB of freezes beside `keys_note`, and gives them back. **So every coordinator can read which keys and paths are frozen, in every group.** |
| `backup export`, `backup verify` | They exit with 1 while a coordinator misses keys or freezes. During a succession too, they wait for unheard peers, unless you name those with `--gone`. |
| The keys of an import that was withdrawn before it came in | They are `denied`. A handover waits until the successor's policies disable them. |
| A file of jobs that is copied, or moved to another file system | It needs `oncesig jobs accept-loss`. |
| A gateway whose clients are all revoked | The API's `/readyz`, gRPC's health and Vault's `sys/health` fail. |
| A batch whose every job the store fails, Transit's too | It gets `retry` as a whole, with status 503. |
| A party whose room is full | It refuses its largest client once smaller ones fill three quarters of the room. On a volume too full to rewrite a file, it stands aside. |
| `audit export --data-dir` | The export covers the time only up to its last record. |
| Jobs from the packages and `GatewayJobs` | All follow [one rule](../../docs/use/request-ids.md#timeouts-and-when-to-leave-a-coordinator) for choosing a gateway. `denied` can take 2 s while a gateway is frozen. Full batches are repeated one at a time. |
| Half of a surrogate pair in a path, label or group | The packages give `Invalid`. An address that TypeScript's `derivedKey` gave for such a path signs under the path with U+FFFD in its place. |
| `succession run`, `succession check` | Freezes go before keys, in a repeated run too. The check fails if the new backup lacks a freeze of the old one. |
| A coordinator whose `keys_note` has no directory | It makes no key, lists none and calls none unknown. `doctor` and `status` say so. |
| A withdrawn import that is allowed again | It stays out while other keys have its room under a cap. |
| Parties that withhold shares or receipts | A coordinator tries all lanes at once, and keeps its load off theirs until they sign again. |
| A coordinator under overload | A call's deadline counts from when it was read. A stall of its own is not taken for overload. With several clients, a leap past 20,000 a second waits one round trip. |
| The Go SDK on a jammed uplink | It waits up to 1.2 s before it hands over an answer of a coordinator that is still talking. |
| The balancer | A call that it gives up gets `retry`, and never a closed connection. |

## 0.6.0

### What you gain

- **[Jobs](../../docs/use/signing.md).** A gateway with a database signs under a name of your own, so your program stores nothing. An `Idempotency-Key` with no stamp is then a job, and Vault's API gives one key and message the same signature each time.
- **Packages for [TypeScript and Python](../../docs/use/signing.md#typescript-and-python),** with a signer for Solana.
- **Keys can be [imported](../../docs/operate/moving-keys.md#importing-keys) and [exported](../../docs/operate/moving-keys.md#exporting-keys)** as shares, under the same public keys.
- **Tenants.** A group's owner can [freeze its keys](../../docs/use/keys.md#freezing-keys-and-a-tenants-limits). A policy can cap a client's keys, or let it only read. A gateway has a [rate limit and a default group](../../docs/reference/configuration.md#a-gateways-clients) for each client, and takes new clients without a restart.
- **Millions of keys.** A party keeps them [on disk](../../docs/operate/routine.md#keys), so neither its memory nor its time to start grows with their number. Backups and audits stay in bounded memory too.
- **Disks can be [replaced in turn](../../docs/operate/routine.md#replacing-a-disk),** since a party copies the signatures that it lacks.
- **No timer decides a final answer.** An ID that the parties cannot decide gets `retry` with [`in_doubt`](../../docs/use/request-ids.md#when-an-id-is-in-doubt), and `SignJob` replaces it by itself.
- **`audit find` says [who signed what](../../docs/operate/audit.md#find-who-signed),** and what happened to each key and policy.
- **A party's secret can be [sealed by a KMS](../../docs/operate/install.md#keeping-a-partys-secret-sealed),** and there are [manifests for Kubernetes](../../docs/operate/install.md#containers-and-kubernetes).
- **Speed.** A signature takes [less CPU](../../docs/performance.md), and a repeat of an old ID costs less than a new one. Many coordinators cost the parties less. Fewer calls are late in a burst, on a lossy link, or when machines fail.
- **[Fixes](../bugs/README.md#fixed).** A label keeps its key through more failures of cells and disks. A new key is no longer called unknown if the only parties that had finished it lose their disks. A damaged backup file costs only its own keys.

### To upgrade from 0.5.0

All stored data opens as it is. **You cannot go back on the same disks,** since 0.5.0 cannot read what this release writes.

1. Export the audit and a backup, and keep a copy of that backup.
2. **Upgrade your workers first,** as in the table below. One that does not read `in_doubt` stays safe, but waits for as long as a party is down. The new Go SDK needs coordinators of 0.4.0 or later.
3. Upgrade your auditors, since only this release can verify the new exports. `audit verify` and the `backup` commands now need room in `TMPDIR`.
4. Check the parties' free space. Keys take up to 60% more disk, and a signature takes 108 bytes in place of 95. In each configuration, keep only one of any field that is there in two letter cases.
5. Upgrade the nodes [in two halves](../../CHANGELOG.md#upgrading-across-a-wire-version), since the wire version is now 6. A party's first start indexes its keys, at 10 to 20 s for each million. Export the audit only with the new program from then on.
6. Export each backup again. If it has thousands of files, export to a new directory.
7. Install `deploy/alerts.yml`, `deploy/haproxy.cfg` and the systemd units again.
8. **Keep the parties' disks for one `retention` period,** since signatures that 0.5.0 stored cannot be copied to a new one.

Upgrade every node and client before you hold a succession, import or freeze keys, or give a client a cap or read-only rights. An earlier party reads such a policy as forbidding everything.

| If a worker uses | Do |
|---|---|
| `SignJob` or `CancelJob` | Rebuild it. An old worker gets `invalid` for a job whose ID a new one is replacing. |
| `Sign`, or the API | When `in_doubt` has lasted long enough, [cancel the ID and take a new one](../../docs/use/request-ids.md#when-an-id-is-in-doubt). It no longer becomes `outcome_unknown` after 30 s. |
| `oncesig sign`, `lookup` or `cancel` | Handle the new status 5, for an ID in doubt. |
| An example's code | Copy it again. The TypeScript example takes other arguments. |
| A `[[gateway]]` that it adds to `oncesig dev`'s configuration | Give it a `namespace`, since that cluster now has a job store. |

### What behaves differently

| Where | Now |
|---|---|
| `cancelled` | It says that the ID has no signature, and never will. A lookup gets `not_found` or doubt in its place. |
| A lookup by ID alone | It is in doubt, and not `message_needed`, while other parties could yet answer it. Look it up with key and message then too. |
| `policy require-approver` | It needs `--replace` for a group that has another approver. |
| `policy add-client`, `add-clients`, `allow-group` | They need `--approver`, `--like` or `--no-approver` for a group in which another client needs an approver. |
| `policy revoke-client` | It keeps the client's approvers for its return. Check with `policy show` that no client lost one under an earlier release. |
| Any policy command | It refuses a working copy that is [older than the last that you signed](../../docs/operate/access.md#policy). |
| `manifest sign` | It refuses to remove one of the two lowest cells while the other lacks keys or is down. |
| `backup export` | It rereads only 64 MiB of what has not changed. Pass `--full`, or schedule `backup verify`. |
| `backup export`, `verify`, `restore` | They fail for a backup that lacks the end of its handover, or leaves a label's key in doubt. `--keys` refuses a line with more than a key on it. |
| A restore, if the first cell has ever changed | It may need [the same four parties up in two cells](../../docs/operate/backup.md#restore). After a [label clash](../../docs/runbook.md#label_clash), restore to four parties. |
| A build with Go 1.27 | It has only the portable arithmetic, which is up to six times slower. Use Go 1.26. |
| A party's start | It fails without [a volume that the party has had](../../docs/operate/routine.md#separate-volumes). |
| A running coordinator's configuration | A change to anything but a gateway's clients sets `oncesig_reload_failed` until it restarts. |
| `/v1/vouchers` | A derived key is `invalid`. Send its parent. |
| Links | Where UDP is shut, a busy one may open 64 TCP connections, where it opened 16. |
| More than 16 busy coordinators | A call at a lightly loaded one waits a few milliseconds longer, and 16 ms on average above 48. |

## 0.5.0

This release only fixes faults. No signature is returned until two parties have it on disk. Empty disks and restored backups move no label, and a party reports a disk that fails. [The journal](../bugs/README.md) lists each bug, and the manual [those that are open](../../docs/guarantees.md#known-issues).

**Old and new nodes do not talk to each other.** The wire version is 5. Disks, backups and audit exports of earlier releases open as they are. Older releases cannot read a backup that this one has exported to, so keep a copy if you may go back.

### To upgrade from 0.4.0 or 0.3.0

1. Check your scripts against the table below.
2. Upgrade the nodes [in two halves](../../CHANGELOG.md#upgrading-across-a-wire-version). Use `manifest`, `policy` and `backup` commands of the parties' release.
3. Export each backup once more, which records which keys are confirmed.
4. Rebuild Go programs, after the nodes. An older SDK still signs, but returns a signature before it is stored. A client of the stream protocol should [wait for `synced`](../../docs/reference/api.md#the-stream-protocol).
5. Install the new `deploy/alerts.yml` and `deploy/haproxy.cfg`, and copy the examples again if you built on them.

| Where | Now | Do |
|---|---|---|
| A new cluster or successor | Makes no key until all seven parties have started with the `first-start` file that pinning makes | [Move it](../../docs/operate/install.md) into the data directory. Existing clusters need none, but for one of 0.2.0 that has no key yet. |
| `oncesig-coordinator.service` | Runs as the user `oncesig-coordinator`, apart from any party | Before you install it, [add that user](../../docs/operate/install.md#running-under-systemd) and give it the coordinator's secrets, keys and tokens |
| `stamp_life` over `"2h"` | Is refused, since stamps closed before three hours anyway | Lower it |
| A repeated flag, or an empty value | Is refused | Give the flag once, or leave it out |
| A label of 64 hex digits, on the command line | Is read as a key's ID | Write `label:DIGITS` |
| A request ID that ends in a space | Is `invalid` for signing | Trim it. A lookup or a cancel still returns an earlier signature. |
| An `Idempotency-Key` that only ends in a quotation mark | Keeps it | Look earlier IDs up without it |
| A `message` that reads as hex | Is refused in more cases | Send it in `message_hex` |
| Transit parameters that are repeated, or not in lower case | Are refused | Spell them as Vault's manual does |
| `sqlstore` with synchronous standbys | Waits until a standby has the commit | Grant its user `pg_read_all_stats` |
| A `sqlstore` table made by an earlier release | Gains the column `earlier_request_ids`, by itself if its database user owns the table | Otherwise, have the owner run `sqlstore.Schema` again. If a standby may have another version of the C library, also run `ALTER TABLE oncesig_jobs ALTER job TYPE text COLLATE "C"` on such a table, which is locked while its index is rebuilt. |
| `sqlstore` in a database that is neither UTF8 nor SQL_ASCII | Begins no job whose ID is not ASCII | Use ASCII for new jobs |
| `json.Marshal` of a `client.Access` | Gives `"[redacted]"` | Store the token yourself |
| A gRPC reply that is left unread for 10 s | Is reset | Read it |
| Field names in manifests, policies, cards and secrets | Must be in lower case | Keep them as they were written |
| `policy init --lost` | Fetches the lost policy's guards | Give the cluster's URL, or `--offline` |
| `policy await` during a succession | Checks both epochs | Use the successor's manifest and admin key |
| `manifest assemble` without a cell 0 | Is refused | Number the first cell 0 |
| `succession run` | Waits while a new policy allows what the old epoch forbids | Revoke it in both, and add clients after the handover |
| `manifest sign` | Must write its record beside the admin key | For a read-only medium, use a symbolic link in a writable folder |
| `succession check` with several cells | Needs word from each | Run it with `--out` in each other cell, and pass the files with `--twin` |
| `--unfinished`, once a handover has begun | Needs that epoch's word | Keep its parties running until the operators have signed |
| `status --safe-to-restart` during a succession | Judges both epochs | Add `--epoch` to `--party` and `--gone` |
| `backup export` and `verify` | Exit with 1 while the party's twin in one of the two lowest cells is down, or until it has caught up with every peer since its start | Start that party, or pass `--offline` |
| A restore in the lowest cell that failed or was interrupted | Stops all making of keys | [Finish it, or give it up](../../docs/operate/backup.md#if-a-restore-fails) |
| A revision that lists two new cells below the others | Is refused | Add them with one revision each |
| `succession run`, if no new party has its `first-start` file or every key | Exits with 1 | Do as it says |
| One client's Transit calls of over 4 KiB, or batches to verify | Take turns, and get 503 after 0.4 s | Retry, or send fewer at once |
| A cell that was removed too soon | Starting it again does not let the other make keys | [Restore a backup of it](../../docs/runbook.md#keys-missing) |
| `party drain` of one of the last four | Fails, even when idle | Stop a whole cell without draining |
| Parties that share a volume | Stop with `disk_failing` rather than delete below their floors | Leave each 1 GiB, or a sixteenth of the volume |
| `audit verify --strict`, for a party that has stopped exporting | Exits with 1 | Mend its exports |

### Fixed

- **Signatures.** Kills, power cuts, planned stops, pauses and cuts lose no signature that was returned.
- **Strangers and revoked clients.** One address's TLS hellos hold up no other's. A party that hears fewer than three peers shows no stored signature, which can turn a lookup into `retry`.
- **Key shares.** A memory clone that computes a share wrongly releases nothing, and nor does a key share that has changed in memory.
- **Final answers** wait for parties that are paused, far, forked or not ready, and none waits for ever. A cancel that races its request, or many copies of it, ends in no doubt, and a lookup of an abandoned call is answered in time. A cancel that brings another message stops a request that has no share, and a dishonest coordinator's ballot blocks no ID once that coordinator has gone.
- **Keys.** A restore confirms only keys that were confirmed, and after one from a backup that is not whole, the party is no longer taken to have every key. Empty disks do not pass for a new cluster, or for a whole cell. Transcripts that no peer can give back raise `transcripts_lost`. A label keeps its key when a party lies about stranded keys, and, but for [one known issue](../../docs/guarantees.md#known-issues), when cells fail over. A first cell that is rebuilt on empty disks lists no keys until it knows which it had returned. An export by root gives its files to the directory's owner. The SDK lists keys whose groups different operators allow.
- **Successions and revisions.** Commands that permit something irreversible need word from every cell and epoch. An operator cannot sign two rivals, and a removed coordinator stays removed. Operators who sign one draft at once lose no signature.
- **Disks.** A disk that fails, hangs or loses a file raises an alarm, ends readiness and fails `party drain`. A party deletes nothing below its floor.
- **The audit** compares derived keys' paths, finds gaps after a new disk, and takes no slow export for a rollback.
- **Payments and jobs.** The Solana worker pays again only on proof that its transaction never landed. A dead worker, a pooler or a silent database holds up no job.
- **Guards.** A lost policy keeps what it forbade, a removed token signs nothing more, and old vouchers cannot hide that a key is disabled.
- **Floods.** Health watches, unread replies, label caches and a stranger's files stay within `memory`. Lookups, listings, IDs of many old stamps, long IDs, bad hand-overs and Transit's batches do not stop signing, and long IDs do not fill the log. A stream that is refused in mid-upload is told why.
- **A full coordinator** sends `GOAWAY` before it closes a gRPC connection, so that clients send their calls again. The shipped HAProxy refuses the excess once it has fallen behind, and so recovers.
- **Stamps** that are closed, narrow or of a removed cell are not handed out.
- **Labels and listings** are refused within a second when too few parties answer.
- **Thin links.** A node behind a slow link finishes fetching keys, policies and commitments, and `keys list` and `AllKeys` size their pages to suit it. It waits longer for a peer that has been slow, so it also makes up for that peer's lost messages later. Parity does not keep an uplink with a long queue full after a thin spell.
- **Distance.** A party 700 ms away gets a seat, and the SDK stays with a coordinator that is only far. It also recovers from a stall of an uplink that its calls mostly fill, and a crowd of calls does not keep one another past their deadlines.

### What the fixes cost

- At the peak on one machine, a signature takes [about 5 ms longer and 30% more CPU](../stored-before-given.md#the-cost). The SDK also makes a second round trip to its coordinator. Across three sites the median rises by about 18 ms, and the fourth promise [is missed when three machines fail](../../docs/guarantees.md#known-issues).
- At a high load, calls that come while one of the last four parties is stalled get `retry` when it wakes, so that fresh ones are in time.
- A coordinator now computes each signature's group commitment before it sends the batch, which accounts for [about half of that CPU](../clones-and-faults.md#the-cost), and 1 to 3 ms. A request takes 16 more bytes to each signer.
- While two parties are silent or have just stopped, or one is busy or starting, an ID of a closed stamp gets `retry` for [up to 30 s](../../docs/design/protocol.md#whose-word-each-answer-takes) before `outcome_unknown`.
- A signature that only one party has gets `retry` until a second party has synced a copy. Copies are kept for a retention period from then.
- A lookup by ID of a message over 2 KiB takes one more round trip to the parties.
- A coordinator that starts while a party is down is ready 0.6 s later.
- During a handover, listings and unknown keys get `retry` at a coordinator until it has the successor's manifest. A handover needs the old second cell up.
- After a signer dies in mid-request and stays down, its fellows may fail to drain for up to ten minutes.
- A gateway that takes over 250 ms to find a new label answers its first request with `retry`.
- While the second cell is down, or fewer than four parties are up in both cells, a key that does not exist gets `retry`, not `unknown_key`.
- A cell that has taken over answers `retry` to listings, and for that label, while it has an unconfirmed key of an earlier cell and a party is down.
- A route that grows longer and loses more packets at the same moment [gets its parity later](../bugs/parity-keeps-uplink-full.md).
- After four parties have gone back to old disks, a coordinator that saw it answers listings and unknown keys with `retry` until they catch up, or all seven are up.
- A party that cannot read its policies, manifests or marks at a start exits, and names the file.
- In a coordinator's first 15 minutes, a cancel of a removed cell's ID gets `retry`.
- Each of `sqlstore`'s writes takes one more round trip to the database.
- Making keys with a client's secret takes one more round trip.
- The Solana worker reads 151 blocks for each transaction that expired. It stops at an expired draft that an earlier worker stored.

## 0.4.0

Failures are noticed sooner, and many SDK clients no longer overload the gateways that survive one. A signature that the SDK has returned is safe for as long as its program runs. A cell whose room for results is short goes on signing.

The wire version and the stored formats are those of 0.3.0, so old and new nodes work together.

### To upgrade from 0.3.0

1. Check your scripts against the table below.
2. Restart the nodes with the new release, [one at a time](../../docs/operate/routine.md#upgrading).
3. Install the new systemd units, and restart each party and then its coordinator. Under the old units, a coordinator on a party's host could read the audit exports.
4. Rebuild Go programs. The safer hand-over and the calmer routing need the new SDK, and the hand-over is safer only once all nodes are upgraded.

From an earlier release, install this one and follow [0.3.0's steps](#030).

| Where | Now | Do |
|---|---|---|
| `backup export` and `backup verify`, while the whole cluster is stopped | Exit with 1, since they compared nothing | Pass `--offline` |
| The same, when the backup has keys that the cluster has lost | Exit with 1 | Restore the backup |
| `backup verify` without `--offline` | Reads the party's data directory | Run it as the party's user |
| `manifest sign` of a revision or a handover, with no URL | Asks the parties at their own addresses, and refuses unless four answer. Parties of 0.3.0 do not. | Give `--url`, or `--offline` if the cluster is down |
| A lookup of a cancelled ID | May get `cancelled` | Treat it as never signed |
| `audit export` and `succession check`, on an empty data directory | Fail | Mount its volume |

### Added

- A coordinator raises `rolled_back` too. So a wipe of all seven disks at once raises an alarm, if some coordinator ran throughout.
- `oncesig_party_stamp_life_seconds` says how long a request ID can now be signed.
- A stream's batches have the fields `stored`, `shaken` and `gap_micros`, which older clients ignore.
- `oncesig-harness drive --balancer` sends its load through a balancer.

### Fixed

- A returned signature could be lost if its acknowledgement stalled and a signer then restarted. The SDK now keeps it until four parties have it. `Client.Close` waits for that, so one `oncesig sign` takes about 40 ms longer.
- When the signatures of open stamps filled the room for results, a party signed nothing for up to ten minutes. It now closes stamps early.
- After a failure of parties, SDK clients scattered their calls over all gateways, which could keep a cluster overloaded until the parties returned.
- A coordinator that had just started could deny a result that a party had. With parties forked, a new ID could get `outcome_unknown` from the wrong side.
- An ID that some parties had cancelled, and others knew with another key or message, got `retry` until its stamp closed. It now gets a final answer, once neither can be signed.
- All gateways could call themselves too slow at once.
- Making many keys held up signing at one coordinator for up to 280 ms.
- A machine too busy to finish a handshake in 1.5 s dropped and redialed its links for ever.
- `LookupMessage` and `Cancel` could take over twice their `Timeout`.
- The Solana example's approver approved a payment from a key to itself, and parsed 200 times too slowly.

### Speed

- Near its capacity, a cell no longer sends batches twice for a brief queue. [The performance pages](../../docs/performance.md#performance-across-sites) have the figures.
- A lightly loaded cluster uses about an eighth less CPU.
- A gateway with 16 or more busy SDK connections uses about a fifth less CPU, and its calls take 10 ms longer.

## 0.3.0

A call now moves to another coordinator when its own fails or is slow, and a coordinator's crash no longer loses a signature that it had returned. You can cancel a request, and require a second client to approve each one. Stolen admin keys alone can no longer take the keys.

**Old and new nodes do not talk to each other.** The wire version is now 4; it was 3 in 0.2.0 and 2 in 0.1.0. Disks, backups and audit exports of both open as they are. There is no going back, since older releases cannot read the keys that this one makes.

### To upgrade from 0.2.0

1. Export a backup and the audit.
2. With several cells, wait until `status` shows the same number of keys in all of them. Wipe the data directories of cells that you have removed, since their unconfirmed keys would now pass for confirmed ones.
3. Run the new `oncesig doctor --offline` on each configuration. These now stop a node from starting:
   - under 192 MiB for a coordinator, or under 459 MiB for a party with the default pool, whether the limit is `memory` or the cgroup's;
   - a value that can be read in two ways, such as `"3M"`, `"1 5h"` or `"2.048 MiB"`, or a unit of time under a second.
4. Replace any token that begins with `#`, `;`, `//` or `--`, or has no letter or digit. Such a line in a token file is now a comment.
5. Set `admin` in each party's configuration, since `backup export` and `backup verify` now ask the party. Allow each node 7 s to stop, as the shipped units do.
6. Check your scripts and callers against [the table below](#what-breaks).
7. Upgrade the nodes, as in [upgrading across a wire version](../../CHANGELOG.md#upgrading-across-a-wire-version). Signing stops for about as long as one party takes to restart.
8. Install the new `deploy/alerts.yml` and systemd units, and give your auditor the new `oncesig`.
9. Upgrade the command line, and rebuild Go programs. Make sure that each calls `Client.Close` before it exits. If one uses `sqlstore` and does not own its table, have the owner run `sqlstore.Schema` again, which adds a column.

Finish step 9 before a succession, and before a revision that removes a coordinator or changes the two lowest-numbered cells. Older clients refuse such manifests. Name a second approver in a policy only after step 7.

If an earlier release removed a coordinator, make one more revision after step 9, with `manifest revise --removed-since OLD_MANIFEST`. Until then a rival revision could bring that coordinator back.

If you have held or begun a succession, one of these may apply:

| Case | Do |
|---|---|
| A successor is signed, but its handover has not ended | Four old operators sign its manifest again, with `manifest sign --hand-over-to ID --secret party.secret`. Use that file from then on. |
| The handover has ended, but the old epoch is not yet retired | Four old operators also sign the retirement with those two flags, or it stops no old party. |
| A client still pins the old epoch, and has not followed the successor | Pin the successor. |
| An epoch was retired under 0.2.0 | Check that its parties have been ended. That retirement does not stop them. |

### To upgrade from 0.1.0

Go straight to this release. First take steps 1 to 4 of [0.2.0's upgrade](#to-upgrade), with this release's `doctor`, and check your scripts against its table. Then take all the steps above. Step 8 includes the audit export's service and timer, which 0.1.0 lacked.

### What breaks

| Where | Now | Do |
|---|---|---|
| An empty or null `group`, an empty `request_id` over gRPC, an empty `Idempotency-Key` | Is `invalid` | Leave the field out. Regenerate your gRPC stubs to gain this check. |
| A JSON batch with a malformed row | Gets 200, with a refusal in that row's result | Check each result |
| A lookup by ID alone | May get the new code `message_needed` | Use `POST /v1/lookup` |
| A retry of a signed request | Needs four parties up | Send it again after `retry` |
| Listings, and unknown keys, while the cell that makes keys is down | Get `retry` | Send the call again |
| Creating keys | Needs the same revision of the manifest at all seven parties | |
| A path with a character that Unicode 15.0 lacks, or over 30 combining marks in a row | Gets no address. It still signs and verifies as before. | |
| Go code that fills in the structs of `api/oncesig/v1` | `SignRequest.RequestId` and each request's `Group` are pointers | Mend what the compiler reports |
| Go literals of `client.Request`, `Answer` or `Job` without field names | Do not compile | Name the fields |
| gRPC metadata in an SDK call's context, such as tracing headers | Is not sent to coordinators | |
| `sqlstore` | Refuses a server with `fsync` off, and an unlogged table | Make the table durable |
| `backup export`, `backup verify` | Exit with 1 if their own party does not answer while the cluster may be running, or if the backup lacks a key | Set `admin`. Away from the party's host, pass `--offline`. |
| `audit export --out` as your regular export | Does not let the party delete old records, so it raises `export_overdue` | Add `--regular`. Timers that use one `--dir` need nothing. |
| `audit verify --strict` | Fails if a directory holds other files. It exits with 3, not 1, for a window with no hole. | Move those files out, and accept 0 and 3 |
| `audit print` | Prints a record once however the exports overlap, and exits with 1 after a gap | |
| `manifest verify`, `party pin`, on a first epoch's revision that not all operators signed | Fail | Add `--earlier FILE`, with a revision that all signed |
| `manifest revise`, `manifest sign` | Ask the parties, if they know the cluster's URL | Add `--offline` if no coordinator is up |
| `manifest sign` of a revision, with no URL | Checks it against your own copy of the manifest, and against the last revision that you signed | Keep `manifest.toml` beside the admin key, in a directory that you can write |
| `succession draft`, `manifest sign --hand-over-to` | Need the cluster's URL | Give it, or `--offline` |
| `succession policy`, `manifest revise --retire` | Need the cluster's URL | Follow the new [guide](../../docs/operate/moving-keys.md) |
| Signing a successor as an old operator | Needs your party's secret too, and `--weaker` for a lower threshold or fewer parties | Pass `--secret` |
| A revision that is installed on any one node | Reaches every party | Install it only when it is meant to take effect |
| A removed coordinator's card | Cannot be added again | Make a new secret |
| A revision that removes both of the two lowest-numbered cells | Is refused | Remove them [one at a time](../../docs/operate/routine.md#cells) |
| `status --json` | Has no `policies_held` | Use `policy await` |
| `bench/crowd`, `bench/standby` | Are gone | Run the harness on `workloads/callers` and `workloads/network/machines-freeze.json` |

### Added

- [Cancelling](../../docs/use/request-ids.md#cancelling) stops a request ID from being signed, and says whether it was: `POST /v1/cancel`, `Client.Cancel`, `CancelJob` and `oncesig cancel`. A cancelled ID gets the new code `cancelled`.
- A policy can require [a second approver](../../docs/use/signing.md#spending-limits), so that a stolen token signs only what your own checks allow. There is a worked example on Solana.
- `POST /v1/lookup`, `Client.LookupMessage` and `oncesig lookup --key` find a signature that only one party still holds.
- The Go SDK moves a call to another coordinator without waiting to learn what the first one did, and leaves a coordinator that is slow or lossy. [The stream protocol](../../docs/reference/api.md#the-stream-protocol) lets other languages do the same.
- A tested [HAProxy configuration](../../docs/operate/install.md#gateways-behind-a-balancer). `/readyz` now fails while a coordinator is too slow and its parties are not.
- More of [Vault's clients](../../docs/use/signing.md#vault-transits-api) work: sigstore's signer, hvac, node-vault, `vault status` and `vault login`.
- [The bytes that a voucher signs](../../docs/reference/api.md#checking-a-key-in-another-language), with a test vector, so that any language can check a new key.
- `succession draft --unfinished` is the way out when a new party is lost during a handover. Later epochs have systemd units of their own.
- `manifest sign --digest`, and `manifest verify --cluster` and `--retired`. The succession guide uses them, so that a forged file in the shared folder stops it.
- The alarms `handing_over`, `handover_stalled`, `label_clash`, `storage_damaged` and `old_party_answers`. The [runbook](../../docs/runbook.md) has an entry for each.
- A node logs [`held up`](../../docs/operate/routine.md#when-a-node-is-held-up), with the cause, when it stalls for over 100 ms. Coordinators and parties log each refusal with its request ID.
- `doctor` checks memory, names links that are on TCP, and warns of a build without vector arithmetic.
- `policy await` needs no files. `backup export` and `verify` check that the backup has every key, and operators can share a backup directory.
- Durations may be written in words, such as `"2 weeks"`. The release archive has the changelog and every page that the manual links to.
- The harness has a `roofline` command, and workloads can block UDP, mix APIs and add callers that misbehave.

### Fixed

- A signature was lost if its coordinator crashed, froze or stopped just after returning it. The SDK now hands it to another coordinator, or its signers rebuild it. [A few cases remain](../../docs/use/request-ids.md#when-a-signature-can-be-lost).
- A busy party, or one whose read had failed, could say that a stored signature did not exist.
- A label could move to another key when cells were added, removed or came back, or after a repeated handover. Three lying parties could hide a key from a listing.
- Four admin keys could hand every key to new parties. That now takes the four parties' secrets too, raises an alarm and leaves an audit record.
- A host could undo a retirement, or readmit a removed coordinator, by restarting its party on an old manifest. One restored host could serve stored signatures to a revoked client.
- `succession policy` believed old policy files, and so could let a revoked client back in.
- A host that cloned a node's memory could join the two copies' packets into one message.
- A link stayed on UDP when only UDP was lossy, and could leave it when a node was merely busy. It now compares both protocols, and bears about 30% loss.
- The SDK's retries could keep an overload going. They are now limited to about one for each ten new calls while most fail.
- `sqlstore` could lose a job's request ID under `synchronous_commit = off`. It is now right under any isolation level, and behind PgBouncer.
- A copy of the audit that was made on the side let a party delete records that the regular exports lacked. `audit verify` skipped links and files with other names.
- Nodes could exceed their cgroup's memory limit, and parties that shared a volume could fill it. `status` misstated how long signatures were kept.
- Clients behind a proxy got `invalid` for their 17th stream, and one caller's half-sent input could end its healthy streams.
- A link on a busy or jittery machine could stay on the worse of UDP and TCP.
- A coordinator that had caught one party sending a bad share could refuse for a minute, if all lanes without that party kept failing.
- A name with several addresses was dialed at only one. Ctrl-C did not stop a shell loop of commands.

### Changed

- The SDK's default `Failover` is 70 ms, not 100. It verifies signatures in batches, which more than halves its CPU at the peak, and accepts exactly what `crypto/ed25519` does.
- A busy link between sites that is on TCP opens up to 16 more connections to the same port. They carry sealed packets, not TLS. Behind a firewall that passes only TLS, it keeps to one.
- Nodes use about half the CPU when they are quiet, and up to an eighth less near a cell's capacity. At 30,000 a second they use about the same. A party keeps its stored signatures out of the page cache. The [performance pages](../../docs/performance.md) have the figures.
- A stream that sends many small batches is told the coordinator's pace. That saves coordinators about 7% of their CPU, and adds about 3 ms at the 99th percentile.
- A repeat is told `retry` for 9 s, and not `outcome_unknown`, while the caller that took its signature may still hand it over.
- A quiet coordinator now waits up to 16 ms to fill a batch, unless its callers wait for each answer before their next call.
- The TypeScript worker asks the next coordinator after 120 ms. Its class `Approver` is now `Tagger`.
- The harness's sessions are no longer told which coordinator has failed. The independent checker also cancels requests, stops nodes and changes cells, and no longer opens its older records.

## 0.2.0

Commit `f6f2fef`.

### To upgrade

Nodes now speak wire version 3 and not 2, so old and new ones do not link. Disks, backups and audit exports of 0.1.0 open as they are.

1. Export a backup and the audit. 0.1.0 cannot read the new journal, results or key transcripts, or verify the new exports. So there is no going back, and your auditor and `backup` commands need this release first.
2. Open each party's port for [UDP as well as TCP](../../docs/operate/install.md#the-network-between-nodes). Without it the cluster signs, but fails over across sites more slowly than 0.1.0.
3. Run the new `oncesig doctor --offline` on each configuration. These now stop a node from starting:
   - `memory` under 64 MiB, or too small for `pool` and `names_memory` (the default pool needs about 370 MiB);
   - `pool` over 65,536 blocks or three quarters of its volume, `names_memory` under 1 MiB, a quota under 64 KiB, `stamp_life` under 30 s, `cores` over 1,024;
   - port 0, two routes to one party, a dangling link in `data_dir`, an expired API certificate.
4. Journal and results now take up to nine tenths of the disk. To keep the old sizes, set `journal_quota = "1 GiB"` and `results_quota = "4 GiB"`.
5. Follow [upgrading across a wire version](../../CHANGELOG.md#upgrading-across-a-wire-version).
6. Install `deploy/oncesig-audit-export.service` and `.timer`, and the new `alerts.yml`.
7. Then upgrade the command line, and rebuild Go programs that hold a client secret; their source needs no change. Old ones still sign, but queue with strangers and cannot list a page that has a disabled key. New ones are denied by a 0.1.0 coordinator. Callers with a token need nothing.

Finish all this before a succession, or a manifest revision with fewer than seven signatures. **Four admin keys together can now take every key**, so guard them as you do party secrets.

Check your scripts and callers for these changes:

| Where | Now | Do |
|---|---|---|
| `policy disable-key`, `quarantine` | Check their argument with the cluster | Give the cluster's URL, or `--offline` |
| `policy enable-key`, `quarantine --lift` | Fail for something that is not listed | |
| `keys create` | Refuses an argument that looks like a file or a list, and table layout or a heading such as `label` in a file | Put `--` first, or quote the line |
| A disabled key | Is marked in listings; `keys show` fails, and creating its label is denied | |
| JSON `request_id` | Is refused if null or empty | Leave it out |
| `Idempotency-Key` | Is the request ID, if there is no other | Send a stamped ID, or drop the header |
| JSON `message` | Is refused if it looks like hex, as a rare short base64 does too | Send `message_hex` |
| A lookup | May get `message_dropped` | Send the sign request again |
| A lookup in a cell that the coordinator does not list | Is `outcome_unknown`, not `not_found` | |
| The text of `retry` | Names a slow disk, party or link, or packet loss | Match the code, not the text |
| HTTP headers | Are refused above 16 KiB exactly | |
| `token_file` | Is reloaded; deleting or spoiling it stops its tokens | |
| Policies | Are visible to coordinators | |
| `audit verify` | Reports two exports of 0.1.0 that only a clock orders as the unproven `shorter-export`, not `rolled-back` | |
| Profiles and tracebacks | Are gone from parties | Use `make profile`, without real keys |
| Release archives | Have `proto/` in place of `signer.proto` | |
| Packaging | Sets the version with `-X keelway.example/oncesig/internal/protocol/status.Version` | |
| The harness | Makes a connection for each session, lets sessions leave a killed or paused coordinator, times each of an SDK's tries, and reports `windows_10s` and `connections` in place of `windows_30s` and `connections_per_coordinator` | Pass `--connections 1` for the old load; run `prepare` again |

### Added

- [Succession](../../docs/operate/moving-keys.md) hands every key to a new set of parties while signing goes on: to replace an operator, refresh the shares or change the threshold. A manifest revision needs only four operators. `status --safe-to-restart --gone N` allows for a party that has left.
- [Derived keys](../../docs/use/keys.md#derived-keys): any number of addresses under one stored key.
- [Vault Transit's API](../../docs/use/signing.md#vault-transits-api) on a gateway. A gateway serves several clients (`[[gateway]]`), each with several tokens.
- [`SignJob`](../../docs/use/signing.md#one-signature-for-each-job) is the retry recipe as one call, with `client/sqlstore` for PostgreSQL.
- JSON: signing by `label`, `message_hex`, `POST /v1/sign/batch`, `Idempotency-Key`, and `key` in the reply.
- [Signing without a gateway](../../docs/reference/api.md#signing-without-a-gateway-and-second-approvers) from any language, with `manifest verify --json`, test vectors and a TypeScript example.
- Links between nodes use UDP with parity, to bear packet loss, and fall back to TCP by themselves. Status and metrics show each link's loss.
- `policy await` says how many hostile hosts a revocation withstands. `keys create --dry-run`, `backup list`, `audit export --compress` and `audit print`.
- The alarms `short_retention`, `export_overdue` and `storage_full`. Status shows each node's version, and how long it really keeps signatures.
- For orchestrators: `grpc.health.v1`, `/livez`, a `monitor` address off loopback, secrets with mode 0440, and durations in days. Any subdirectory of `data_dir` may be on another volume.
- `ONCESIG_TIMEOUT` sets `--timeout`. `CreateKeys` returns `vouchers` to callers with tags. The SDK has `Config.OnTry`, and JSON status has `unseated`.
- The harness runs over real packets, and can judge a run that lost a machine (`merge --allow-lost-captures`). `make races` and `make mutants MUTANTS=--outside` check the safety rules further.

### Fixed

- A party's tracebacks and profiles showed its host parts of secrets.
- One host could undo a revocation, and a revoked client could still read stored signatures. A mistyped `disable-key` or `quarantine` did nothing and said nothing.
- A coordinator could use a client's credential for other calls. A replaced token went on working until a restart.
- A dishonest coordinator could destroy a signature, or block a request, by publishing an invalid one.
- Large messages pushed signatures off the disks early, and journal records were deleted unexported with no alarm. Messages now go first, and an open stamp's signatures never.
- A wrong clock could delete stored results, or make the audit accuse an honest party.
- A slow or hung disk at one or two signers delayed signing. The audit now survives one lost or lying journal of the four.
- A stalled log reader stopped a node, and `/readyz` did not notice a stuck one.
- One caller could take all of a coordinator's connections or memory. Denied requests no longer throttle a client.
- Creating labels that exist needed all seven parties, as did `unknown_key` after a restart. Four now suffice, and labels that exist are answered while the first cell is down.
- A coordinator that is cut off from its parties refuses sooner, and the SDK reports a refusal, not "context canceled", when another coordinator is silent.
- Base64 with line breaks failed at some lengths, hex was signed as if it were base64, a body cut short was `invalid` and not `retry`, and gRPC failed behind Traefik.
- An ID could end as `outcome_unknown` when its first try ran out of time, a party then died, and the retry reached the same coordinator.
- A party that was slow as a stamp was renewed lost its seat, so that three crashes could close the stamp. `status --safe-to-restart` now waits until every party has one.
- `party drain` could return while a request that had timed out still needed the party's share. It now waits up to 10 s for such retries.
- A coordinator on an overloaded machine could crash as a party fell silent.
- Three parties that sent heartbeats but no receipts stopped all signing.
- The SDK's retries multiplied an overload. Key creation on a slow disk held up signing.

### Changed

- Nodes send 37% fewer bytes for a signature, and share heavy load over all parties. Under load, batches are 16 ms apart, not 12.5, so a request within one site takes about 4 ms longer. A party whose link is behind is not sent the results of lanes that it is not in, so a lookup of those needs all four signers.
- The SDK connects to a few coordinators, not all, and a busy one opens up to 32 connections to each distant one. `Failover` now counts beyond the round trip, so a raised value can go back to the default. Retries pause for 50 to 500 ms.
- A coordinator sets aside 12 KiB for an HTTP/1.1 connection and 48 KiB for gRPC, and gives TLS handshakes a quarter of its cores at most.
- A signature takes about 180 bytes of a signer's disk, not 286, besides its message. Retention counts running time, so results stored by 0.1.0 last a full retention from the upgrade.
- A coordinator's `memory` defaults to its cgroup's limit or half the machine, and `names_memory` to 26% of a party's `memory`.
- Small `keys create` calls of one client and group share a run of key generation, with keys dealt ahead under load. The SDK shares lists of over 1,000 labels among its coordinators. A wiped party may hold 128 MiB of fetched keys in memory, not 32, while its disk catches up.
- SIGHUP is ignored. SIGQUIT logs where the goroutines are, and the node runs on.
- All that "no nonce twice" rests on is in `internal/safety`, but for [a short list](../../docs/design/protocol.md#why-no-nonce-is-used-twice).
- A new dependency: `github.com/klauspost/reedsolomon` (MIT).

## 0.1.0

Commit `1aa62fc`, the first numbered release. From an earlier build, follow the steps above, and note these too:

- With several cells, creating keys also needs four parties of the second cell. Before, a confirmed key could be lost with the first cell.
- The systemd units keep a coordinator from the secret and memory of a party on its host. Reinstall them.
- Input that was silently misread is refused: a size under 1 MiB with no unit or one with a decimal comma, invisible spaces and code fences in a labels file, a request ID that ends in a space on the command line, and a misspelt `backup` or `audit` command. `backup restore` must run as the owner of the data directory.
- An SDK `Client` has at most 8,192 first tries under way.

