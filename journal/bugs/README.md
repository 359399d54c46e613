# Bugs

Each entry says who found the bug, its cause, and the test that shows it.

## Open

- [A gateway that a successor does not list says that it is ready for jobs](unlisted-gateway-says-ready-for-jobs.md)
- [A returning cell signs what the old epoch revoked, if the cell that saw the grant is down](returning-cell-still-ignores-revocation.md)
- [A cell waits for a twin that has been removed, and denies its own operators' grants](removed-twin-leaves-grants-denied.md)
- [A `sqlstore` that goes back to before it took a dump signs jobs again](snapshot-from-before-loaded-dump-signs-again.md)
- [On hosts that stall most of the time, a rise in load is refused for up to 16 s](second-rise-collapses-limit.md)
- [A heavy overload makes some calls late](overload-makes-calls-late.md)
- [In an overload, one memory clone gives an ID two signatures](clone-signs-twice-in-overload.md)
- [A cancel that overtakes one stalled signer stays in doubt](cancel-overtakes-a-signer.md)
- [A stolen gateway's secret signs an approved job's message again](stolen-secret-reuses-job-approval.md)
- [Calls are late for a moment when a coordinator's load leaps](leap-in-load-makes-calls-late.md)
- [The trip that stores a signature makes calls late where the first trip was already long](second-trip-makes-far-calls-late.md)
- [When three distant machines fail at the peak, over 0.3% of ten seconds' calls can be late](triple-failure-makes-calls-late.md)
- [A crowd of JSON sessions redials under load, and the handshakes take the cores](json-crowd-redials.md)
- [A flood that fills the room still has a cost for other clients](flood-still-costs-others.md)
- [A party whose room is full keeps only a sixteenth of it for copies](full-party-keeps-few-copies.md)
- [After a restore, an old thaw ends a later freeze by a slow clock](old-thaw-ends-freeze-by-slow-clock.md)
- [An old epoch that joins two stale copies can hide a key from its successor](merged-histories-hide-key-from-successor.md)
- [Jobs are late at a gateway that is far from its database or from the fourth party](distant-jobs-are-late.md)
- [A file of jobs is late on a disk that syncs in 20 ms](file-store-late-on-slower-disk.md)

## Shown to have no fix

- [Two alarms can be raised although nobody did what they name](alarm-without-a-culprit.md)
- [A memory clone on each side of a split gives one request ID two signatures](clone-and-split-sign-twice.md)
- [A memory clone's TLS connections repeat encryption nonces](clone-repeats-tls-nonces.md)
- [A coordinator can forward a client's streams to another](coordinator-forwards-streams.md)
- [A party that dies of a fatal runtime error leaves only exit status 2](fatal-error-says-nothing.md)
- [Making keys can stop until an operator acts](key-creation-stops-for-good.md)
- [Under TLS, most callers beyond the room for connections are not told why they cannot connect](no-room-no-refusal-under-tls.md)
- [A host in a restart loop costs the other parties nonces and CPU](restart-loop-burns-nonces.md)
- [The peak is missed when machines get too little CPU](starved-machines-miss-the-peak.md)
- [A stolen admin key can freeze its party's policy, and a host can start a coordinator on an old manifest](stolen-admin-key-or-old-manifest.md)
- [An upgrade across wire versions leaves unsigned IDs in doubt](upgrade-leaves-ids-in-doubt.md)
- [A successor that has lost every copy of its handover's certificate makes no key](successor-loses-every-certificate.md)

## Seen once and never traced

The page of each has a fix for its likeliest cause, but nothing shows that this was the cause.

- [Four stalls of early builds](old-stalls-never-traced.md)
- [Eight signatures that were not given again](harness-asks-only-once-more.md)
- [`/readyz` calls a coordinator too slow while its calls are in time](readyz-calls-a-sound-coordinator-slow.md)
- [A reset during a reload of HAProxy 3.5.0](reload-reset-on-haproxy-3-5.md), which has no fix

## Shown to be no bug

- [Just after a succession, the old epoch's approval still signed](old-approval-signs-while-gateways-move.md)
- [After a crash, the audit cannot say whether a share was released](audit-leaves-release-unrecorded.md)
- [Can one party block an ID by reporting a false result?](false-result-blocks-an-id.md)
- [A call on a raw stream can go unanswered at a coordinator's planned stop](stream-call-crosses-stop.md)
- [Three leads about disks and `Signer` that break no promise](three-leads-on-disks-and-signers.md)
- [Three leads about keys that were no bugs](three-leads-on-keys.md)
- [One seed left the index of keys with seven segments](index-has-seven-segments.md)
- [The simulator called `message_dropped` untrue after a host had damaged the message](damaged-message-called-dropped.md)
- [Two leads on what a party does not check](two-leads-on-guards.md)
- [Four leads on disk and memory](four-leads-on-room.md)
- [Five leads on final answers](five-leads-on-final-answers.md)
- [Five leads about jobs that gave no wrong answer or lasting outage](five-leads-on-jobs.md)
- [`succession run --gone` is not signed by the operators](gone-is-not-signed.md)
- [An `UPDATE` of the whole table of jobs stops them](update-of-every-row-stops-jobs.md)
- [A starved run of `ci` seemed to stay collapsed after its faults](starved-ci-seems-to-stay-collapsed.md)

## Fixed

### The balancer and deployment (`deploy`)

- [The balancer sent large jobs to a gateway that had lost its store](balancer-misses-job-behind-long-message.md)
- [The balancer gave a 504 to an upload that stalled for 1.5 s](balancer-gives-up-stalled-upload.md)
- [One lost DNS record stopped the balancer, which never followed a new address](balancer-resolves-gateway-names-once.md)
- [One caller's slow refusals made the balancer refuse the rest](listing-trips-the-balancers-brake.md)
- [Under systemd, a party did not start while its backup storage was down](party-needs-its-backup-storage.md)
- [Running `install.sh` again undid edits to the units](install-again-undoes-edits-to-units.md)
- [Abandoned runs are still dealt, faster than a party can deal them](abandoned-runs-are-still-dealt.md)
- [With three parties down, one outbid request holds up its whole batch](outbid-row-holds-up-its-batch.md)
- [A fork that stays linked is never shown what its twin has gained](linked-fork-is-never-compared-again.md)
- [Calls that come faster than a coordinator can read them are answered after more than a second](calls-outrun-reading.md)
- [The supplied balancer gave tokens to any server with a certificate from the same authority](balancer-checks-no-gateway-name.md)
- [The balancer still closed a call of 8 to 16 KB with no reply](balancer-closes-mid-sized-call.md)
- [The balancer closed a caller's connection with no reply](balancer-closes-without-reply.md)
- [With HAProxy 3.3 or later, the supplied balancer signed nothing](balancer-fails-on-haproxy-3-3.md)
- [After any short pause, the supplied balancer sends calls to the revoked gateway again](balancer-falls-back-to-revoked-gateway.md)
- [The supplied balancer had no log or statistics, and warned at its start](balancer-has-no-log.md)
- [The latency metric left out the job store, and status said "can sign" while every job failed](latency-metric-omits-job-store.md)
- [Behind the shipped HAProxy, a read of one key hung for a minute when a gateway froze](balancer-holds-key-reads-a-minute.md)
- [After one slow call, the shipped HAProxy refused most of every burst for good](balancer-refuses-bursts-for-good.md)
- [A reload of the balancer with `-sf` reset callers' new connections](balancer-reload-resets-connections.md)
- [The supplied balancer sent a request with neither a job nor an ID to three gateways](balancer-resends-unnamed-calls.md)
- [The balancer gave half of all batches to the one gateway that had lost its job store](balancer-sends-batches-to-gateway-without-store.md)
- [The shipped HAProxy answered a stalled request with an HTML page](balancer-timeout-is-html.md)
- [While one gateway's link to PostgreSQL is silent, up to a quarter of the jobs through the balancer take a second](balancer-waits-at-gateway-with-silent-store.md)
- [With distant parties, a freeze whose repeats moved between gateways might never succeed](far-freeze-fails-behind-balancer.md)
- [With a slow job store, large jobs held up request IDs at the balancer, and every job waited three seconds](large-jobs-fill-the-balancer.md)
- [A party that was sealed with Vault never started under the supplied unit](sealed-party-cannot-start-under-systemd.md)
- [A second HAProxy on the host took half of the first one's calls](second-balancer-takes-firsts-calls.md)
- [A slow job store made the supplied balancer refuse most calls with request IDs](slow-job-store-makes-balancer-refuse-all.md)
- [A HAProxy that was short of CPU collapsed, and did not recover](starved-balancer-never-recovers.md)
- [The steps for systemd gave a gateway no access to its client's secret or tokens](systemd-gateway-cannot-read-its-files.md)
- [The party's unit did not wait for volumes at `reserve/` or `frozen/`](unit-awaits-too-few-mounts.md)

### Clients (`client`, `internal/caller`, `packages`, `examples`)

- [`sqlstore`'s polls used up the client's rate limit](sqlstore-polls-use-up-rate-limit.md)
- [With a backlog of thousands, `sqlstore` signed almost none](sqlstore-backlog-never-ends.md)
- [With no curve named, one Bitcoin key in 16 got an Ed25519 child](some-bitcoin-keys-pass-for-ed25519.md)
- [`SignJob` gave up after 6 s, whatever its deadline](signjob-gives-up-before-its-deadline.md)
- [A `sqlstore` table from 0.4.0 was read whole for each job](old-sqlstore-table-is-scanned-for-each-job.md)
- [`sqlstore`'s `AcceptLoss` excused what the old primary signed afterwards](old-sqlstore-primary-signs-after-accept-loss.md)
- [After a `sqlstore` is moved by a dump, the old server signs its jobs again](moved-sqlstore-leaves-old-copy-signing.md)
- [A short silence of the sound gateway made a standby's denial final](short-silence-makes-standbys-denial-final.md)
- [The packages' new budget was spent on gateways that were down](packages-budget-goes-to-dead-gateways.md)
- [One job with a doubtful key made the packages' other calls late](one-slow-job-delays-its-gathered-calls.md)
- [Under a small rate limit, the packages never made more than 1,000 keys](packages-create-never-fits-rate-limit.md)
- [Overlapping freezes failed with `IdConflict` in the packages](packages-give-up-overlapping-freezes.md)
- [`keys create` printed a frozen key as an ordinary one](keys-create-hides-a-freeze.md)
- [The Bitcoin example failed on a large PSBT](large-psbt-never-signs.md)
- [The PSBT example failed on four ordinary PSBTs](psbt-example-fails-on-ordinary-psbts.md)
- [Lookups of an unfinished job starved the Go SDK's retries](unfinished-lookups-starve-go-retries.md)
- [With a token, the command ignored the manifest's curve](manifest-does-not-name-curve-for-token.md)
- [With the wrong curve, the packages threw a library's own error](wrong-curve-gives-librarys-error.md)
- [Taproot jobs blocked the event loop for seconds](async-taproot-jobs-block-the-loop.md)
- [The Python package read the whole CA store for each TLS connection](python-reloads-ca-store-for-each-connection.md)
- [One job that kept getting `retry` stopped the rest of a `signBatch`](one-job-stops-rest-of-signbatch.md)
- [In an outage, `AsyncClient` calls waited many times their timeout](async-client-waits-past-its-timeout.md)
- [The packages' `Approver` took a damaged secret, or a node's](packages-approve-with-a-damaged-secret.md)
- [The Go SDK and the command took a standby gateway's denial as final](go-sdk-takes-a-standbys-denial.md)
- [One repeated target stopped the packages' freeze part way](packages-refuse-a-repeated-freeze-target.md)
- [While a cell was down, only the first batch of a freeze was sent](packages-freeze-only-first-500.md)
- [A cancelled `AsyncClient.thaw` ended a later freeze](cancelled-async-thaw-ends-later-freeze.md)
- [`AsyncClient` signed what a buffer held later](async-client-signs-reused-buffer.md)
- [`oncesig sign` signed a sighash's hex digits as text](command-signs-hex-sighash-as-text.md)
- [`deriveKey` gave a Bitcoin key a child that nobody can spend from](offline-derive-gives-unspendable-taproot-key.md)
- [The example workers gave two jobs one request ID](example-workers-share-an-id.md)
- [The example workers used a stored value whose directory might not be synced](example-workers-trust-unsynced-link.md)
- [After a failure, the SDK could take a far coordinator for a near one](far-coordinator-seems-near.md)
- [A party that returns was avoided for seconds, because it took time to start](start-counts-against-returning-party.md)
- [The loss of one or two machines made more calls late than that of three](one-failure-is-noticed-later-than-three.md)
- [A finished `SignJob` waited half of its deadline for a dead cell](finished-signjob-waits-for-dead-cell.md)
- [After a fork, the Python client called signed jobs `never_signed`, and gave other labels' keys](forked-python-client-takes-anothers-answer.md)
- [Changing a gateway's client or default group denied calls with a valid token](gateway-change-denies-sdk-calls.md)
- [Over a thin uplink, the SDK sent a large message to and fro until its time was up](large-message-bounces-between-coordinators.md)
- [Operators who differed on two groups stopped a client's listings](mixed-policies-block-sdk-listing.md)
- [The packages could not list keys at a gateway with a thin link](packages-cannot-list-keys-on-thin-link.md)
- [Both packages gave out a disabled child's address](packages-give-disabled-childs-address.md)
- [On a thin uplink, the clients filled the link with repeats of their jobs](packages-never-sign-over-a-thin-uplink.md)
- [Both packages gave `BadReply` for a sound signature under a path that has no address](packages-refuse-unstable-paths-signature.md)
- [One slow batch sent all later jobs of both packages to a gateway that denied them](packages-stay-at-denying-gateway.md)
- [Both packages stayed at a far gateway after the near one had come back](packages-stay-at-far-gateway.md)
- [A reply that was cut short could end a package's call with `BadReply`](packages-stop-at-cut-reply.md)
- [On Python 3.11, a path with a Unicode 15 mark gave `BadReply` for a sound signature](python-derives-another-child.md)
- [The Python package could not reach a gateway that was set up by the manual](python-package-trusts-no-own-certificate.md)
- [The Python package waited on idle connections that a firewall had dropped](python-reuses-dropped-connections.md)
- [Repeating finished `SignJob`s was far slower than signing them, and made new jobs late too](repeated-signjobs-make-calls-late.md)
- [SDK calls ran far past their deadline in a program that called faster than its cores could serve](sdk-calls-overrun-deadline.md)
- [With the first name server silent, the SDK never connected](sdk-first-name-server-dead.md)
- [With every party at a site of its own, the Go SDK missed 250 ms from round trips of 70 ms](sdk-is-late-from-70-ms.md)
- [The Go SDK kept hanging up on the only gateway that had a database](sdk-jobs-lose-the-sound-gateway.md)
- [While the first gateway had no database, the Go SDK's jobs stayed at a far one](sdk-jobs-pass-over-near-gateway.md)
- [One slow job sent all the Go SDK's later jobs to a gateway that denied them](sdk-jobs-stay-at-denied-gateway.md)
- [After one restart of the near gateway, the Go SDK's jobs stayed at the far one](sdk-jobs-stay-at-far-gateway.md)
- [The Go SDK's jobs kept going to a gateway that had lost its database](sdk-jobs-stay-at-gateway-without-database.md)
- [After a stall of two seconds, an SDK client's thin uplink stayed jammed](sdk-long-stall-never-recovers.md)
- [On a thin uplink, 32 large calls made the Go SDK fill the link with repeats, and sign almost none](sdk-never-signs-over-a-thin-uplink.md)
- [After a timeout and a freeze, the Go SDK's next `Sign` returned the frozen key's signature](sdk-repeat-gets-past-freeze.md)
- [Under overload, the Go SDK sent each gateway job 15 times](sdk-repeats-every-refused-job.md)
- [The Go SDK repeated every refused job while most were signed](job-retries-pay-for-themselves.md)
- [After its round trip grew, a quiet SDK client left every coordinator just before the answer came](sdk-stops-signing-after-reroute.md)
- [After a second's outage, an SDK client whose uplink was two thirds full never signed again](sdk-uplink-never-recovers.md)
- [`SignJob` gave a finished job's signature after its child key was disabled](signjob-answers-for-disabled-child.md)
- [`SignJob` gave a finished job's signature after its key was frozen](signjob-answers-for-frozen-key.md)
- [With `lib/pq`, `SignJob` ignored its deadline while PostgreSQL was silent](signjob-hangs-on-silent-database.md)
- [The Solana approver could not start on a ledger of over 512 MB](solana-ledger-too-large-to-load.md)
- [The Solana worker paid a finished job again once the node had pruned its history](solana-pays-again-after-pruning.md)
- [The Solana worker paid twice when one status came from a node that was behind](solana-pays-twice-behind-a-lagging-node.md)
- [`sqlstore`'s mark still blocked a restore into a table that was emptied with `DELETE`](sqlstore-mark-blocks-restore-after-delete.md)
- [`sqlstore`'s mark made a data-only restore load nothing, and every job was signed again](sqlstore-mark-blocks-restore.md)
- [`sqlstore` took a promoted standby that was once synchronous, and signed the lost jobs again](sqlstore-trusts-once-synchronous-standby.md)
- [After a stall of the disks, the Go SDK's repeated IDs stayed in doubt with every node up](stalled-disks-leave-sdk-ids-in-doubt.md)
- [The TypeScript client's hedges swamped it: a burst of jobs ended in `Retry`](typescript-client-collapses-in-a-burst.md)
- [TypeScript gave an address for a path under which it cannot sign](typescript-derives-key-for-broken-path.md)
- [If its gateway slowed while its queue was full, the TypeScript client returned no signature again](typescript-queue-starves-after-slowdown.md)
- [Once its queue was as long as its timeout, the TypeScript client returned no signature](typescript-queue-starves-steady-load.md)
- [The TypeScript client signed what a buffer held later](typescript-signs-reused-buffer.md)
- [The TypeScript worker could not sign a message whose base64 reads as hex](typescript-worker-refused-as-hex.md)
- [After a succession, the TypeScript worker could not finish a job that was begun before it](typescript-worker-stuck-after-succession.md)
- [During an upgrade from 0.3.0, the SDK could be told that signatures were stored when they were not](upgrade-sample-confirms-batch.md)

### Jobs (`node/jobs`)

- [A prune of a large table made nearly every job late](prune-makes-jobs-late.md)
- [A job could be `never_signed` though the parties had a signature that no caller was given](never-signed-misses-unwitnessed-id.md)
- [Marks that were made after a handover reached the successor only through a coordinator that both epochs list](marks-after-handover-need-a-carrier.md)
- [One job that is sent to a stale copy stops the sound `sqlstore` too](stale-copy-stops-sound-sqlstore.md)
- [A restored `sqlstore` has a `never_signed` job signed before it notices](restored-sqlstore-signs-before-it-asks.md)
- [A network cut stopped a sound `sqlstore` for good](network-cut-stops-sqlstore.md)
- [A job's approval signed without limit after `never_signed`](approval-signs-after-never-signed.md)
- [`SignJob` signed again after `sqlstore`'s database went back to a snapshot in place](sqlstore-restored-in-place-signs-again.md)
- [After a zeroed page, a prune took young jobs](prune-after-zeroed-page-takes-young-jobs.md)
- [A zeroed first page of a partition stopped every job, until a restore](zeroed-first-page-stops-every-job.md)
- [With the fourth party 440 ms away, no listing of jobs ended](listing-never-ends-with-a-far-party.md)
- [A listing showed the job store's identity to every monitoring role](listing-shows-job-store-identity.md)
- [A stale copy of the store said that a signed job "has no signature"](stale-copy-denies-signed-job.md)
- [A job whose last commit was lost with its gateway was signed again](lost-last-commit-signs-job-again.md)
- [A file of jobs that was restored after a crash passed the witness](crashed-journal-hides-restored-file.md)
- [A restore beside busy gateways went unseen](restore-under-load-hides-lost-jobs.md)
- [With `data_checksums`, a zeroed page had its jobs signed again](zeroed-page-signs-jobs-again.md)
- [A flipped bit in a migrated job gave wrong answers](migrated-jobs-have-no-checksum.md)
- [One damaged job kept every other job of its batch from ending](damaged-job-fails-its-whole-batch.md)
- [A finished job gets `retry` while four parties answer, if one cannot sign](finished-job-needs-a-stamp.md)
- [After one `retry`, a quiet gateway refused a load that it could sign](one-retry-makes-gateway-refuse-a-burst.md)
- [Once the lowest cell had refused a poll, any other would do](poll-skips-cells-after-a-refusal.md)
- [A batch that finished others' cancels asked the parties about each in turn](cancels-of-a-batch-ask-in-turn.md)
- [A job store that went back during the upgrade from 0.7.0 signed its jobs again](upgrade-forgets-that-store-lost-jobs.md)
- [After a succession, an unfinished job was denied by the old epoch's policies](old-epoch-denies-unfinished-job.md)
- [A pruned job was signed again, even one that was `never_signed`](pruned-job-is-signed-again.md)
- [`jobs prune` did not end while the old traffic was steady](prune-never-ends-under-steady-traffic.md)
- [With PostgreSQL's disk full, every job failed and the gateway looked healthy](full-database-looks-healthy.md)
- [A listing of jobs could wait five seconds for a frozen database](listing-waits-five-seconds-for-the-store.md)
- [A listing of jobs took an empty `job_space`](listing-takes-empty-job-space.md)
- [`REINDEX` deadlocked, `doctor` misjudged standbys, and a listing by key had no children](five-faults-of-running-a-job-store.md)
- [A party that returned with 256 old marks dropped the newest, and counted as level](returning-party-drops-newest-mark.md)
- [A successor with new coordinators never got the marks](successor-never-gets-the-marks.md)
- [With two distant cells, two primaries each signed a job](distant-cells-let-two-primaries-sign.md)
- [`jobs accept-loss` dropped intact jobs of a damaged 0.6.0 file](accept-loss-drops-intact-old-jobs.md)
- [After a clock had gone back, `jobs accept-loss` did not bring jobs back](accept-loss-trusts-the-clock.md)
- [A cold snapshot that started at a new address signed lost jobs again](cold-snapshot-at-new-address-signs-again.md)
- [One flipped bit in the file of jobs killed the gateway](damaged-job-file-kills-gateway.md)
- [One flipped bit in a name made the file store forget other jobs](damaged-name-in-job-file-signs-again.md)
- [When a worker's machine died, some of its jobs were locked for two hours](dead-worker-locks-its-jobs.md)
- [A client that the parties refused could bind job names](denied-client-binds-names.md)
- [While one of two cells was down, a quiet gateway said `retry` for a job that was denied](denied-job-gets-retry-while-a-cell-is-down.md)
- [A job that a freeze had denied looked up as `retry` for ever](denied-job-looks-up-as-retry.md)
- [After a standby was promoted, a gateway at the old primary called signed jobs `not_found`](deposed-primary-calls-signed-job-not-found.md)
- [`doctor` hung while a paused gateway held the file of jobs](doctor-hangs-on-a-locked-job-store.md)
- [`doctor` said ok for a PostgreSQL whose table's volume was full](doctor-passes-full-database.md)
- [`doctor` said ok for a job store that took no write](doctor-passes-store-that-cannot-be-written.md)
- [After a crash of PostgreSQL, `doctor` at another of its addresses stopped all jobs](doctor-spoils-sound-job-store.md)
- [`doctor` failed while the first listed host was a deposed primary](doctor-stays-at-deposed-primary.md)
- [An empty `jobSpace` turned the packages' check of the job store off](empty-job-space-signs-twice.md)
- [With the fourth party 500 ms away, a job was signed and stored, but never returned](far-job-never-ends.md)
- [With the fourth party 500 ms away, one disabled key kept a batch of jobs from being signed](far-refused-job-never-ends.md)
- [With a synchronous standby 140 ms away, a gateway ended almost no job](far-standby-ends-no-job.md)
- [While lost freezes were given back, a frozen key's job got its signature](frozen-job-answered-while-freezes-return.md)
- [A frozen key still answered a repeated job or Transit call](frozen-key-answers-repeated-job.md)
- [With two hosts, a gateway stayed at a deposed primary that had come back](gateway-stays-at-deposed-primary.md)
- [Going back to 0.6.0 with the kept file of jobs signed the newer jobs again](going-back-with-kept-job-file-signs-again.md)
- [A job's cancel got `retry` for as long as its ID's cell was down](job-cancel-never-ends-while-its-cell-is-down.md)
- [The job table's index depended on the C library's order of text](job-column-collation.md)
- [`SignJob` gave a job two signatures after failover to a synchronous standby](job-commit-cancelled-before-standby.md)
- [The file store's journal shut out a gateway that ran as another user](job-journal-locks-out-other-user.md)
- [The file store's journal shut out an owner that was not in the file's group](job-journal-locks-out-owner-outside-group.md)
- [A job could be signed twice after a failover to an asynchronous standby](job-lost-by-asynchronous-failover.md)
- [In a database that is not UTF8, two drivers gave one job two signatures](job-name-depends-on-driver.md)
- [A 0.5.0 gateway signed the Go SDK's jobs anew at every try](job-signed-anew-by-older-gateway.md)
- [A job store that was restored where no note showed it signed its latest jobs again](job-store-restored-with-no-witness.md)
- [A `jobs.id` in capitals or with a space was called another store's](jobs-id-in-capitals-is-called-another-store.md)
- [`jobs init` failed with the manual's grants on PostgreSQL 15](jobs-init-fails-with-documented-grants.md)
- [`jobs init` could hide a store behind a new, empty one](jobs-init-hides-the-store.md)
- [After the database's password changed, jobs stopped at its next restart](jobs-keep-old-database-password.md)
- [A PostgreSQL without `pg_current_wal_lsn()` took no job](jobs-need-wal-functions.md)
- [When the database's first host lost power, gateways never reached the promoted standby](jobs-never-reach-second-database-host.md)
- [After a switchover, gateways stayed with the old primary if it was made read-only](jobs-stay-at-read-only-primary.md)
- [If the successor could not sign yet, the old epoch served request IDs but no job](jobs-stop-while-the-old-epoch-signs.md)
- [Jobs that a cell's failure caught got `retry` for two seconds, though their gateway had left it](jobs-wait-for-cell-that-is-known-dead.md)
- [A migration that failed at its last step left a file of jobs that neither release could use](mounted-job-file-fits-neither-release.md)
- [A cell's outage that had long ended made a later cancel `withdrawn`](old-outage-withdraws-job.md)
- [An old primary that returned with a second standby signed jobs again](old-primary-with-second-standby-signs-again.md)
- [Taking one group from a client gave `denied` to its repeated jobs in other groups](one-denied-group-denies-other-jobs.md)
- [Jobs were signed again if only the partition of ended jobs was restored](one-old-partition-signs-again.md)
- [One tenant's bulk of jobs made another tenant's jobs late or refused](one-tenants-jobs-hold-up-anothers.md)
- [With `lib/pq`, a worker that was paused still locked a job](paused-worker-locks-job.md)
- [With the job space set, one foreign gateway on the list failed every job](pinned-jobs-fail-at-a-foreign-gateway.md)
- [In a stock PostgreSQL, one flipped bit gave a job a second signature](postgres-without-checksums-signs-again.md)
- [Pruning a large file store made jobs late, and they stayed slow](prune-makes-file-store-slow.md)
- [A few hundred single jobs a second took three cores of PostgreSQL](few-jobs-fill-the-database.md)
- [A poll counted a party whose marks it had not heard](lost-reply-hides-marks.md)
- [`jobs prune --older-than 6m` forgot all but the last six minutes' jobs](prune-takes-months-for-minutes.md)
- [At an idle gateway, a job that got `unknown_key` or `denied` left its name free](refused-job-leaves-name-free.md)
- [A standby that a gateway had refused passed once PostgreSQL was restarted](refused-standby-passes-after-restart.md)
- [Repeated batches of jobs over many groups hardly ever ended, and made other calls late](repeated-jobs-of-many-groups-never-end.md)
- [A job store whose files were put back signed its latest jobs again](restored-job-store-signs-again.md)
- [With a shared file of jobs, the upgrade's steps stopped every job from the first to the third](shared-job-file-stops-during-upgrade.md)
- [One odd job made `signBatch` call the later jobs `Invalid`, though they were signed](signbatch-calls-signed-jobs-invalid.md)
- [A slow job store refused every job, while the log was silent and `doctor` said ok](slow-job-store-is-not-reported.md)
- [A standby that took over without being promoted signed lost jobs again](standby-at-same-port-signs-again.md)
- [`sqlstore` read digits in a standby's name as the number of standbys](standby-name-read-as-count.md)
- [`SignJob` could not return a job's stored signature while the cluster was down](stored-job-needs-stamp.md)
- [A worker that listed another store's gateway could sign a job twice](unpinned-worker-signs-in-another-store.md)
- [`VACUUM` on the file of jobs stopped all jobs as damage](vacuum-calls-job-file-damaged.md)
- [Vault's `sys/health` said unsealed while the job store was down](vault-health-ignores-the-job-store.md)

### Freezes (`party/freezes`, `trust/freeze`)

- [With the successor down, a key that it had disabled was shown as enabled](old-epoch-calls-disabled-key-enabled.md)
- [With the successor out of reach, `/v1/frozen` took the old epoch's word](old-epoch-answers-for-thawed-key.md)
- [One key of the successor's keeps a whole freeze from the old epoch](one-new-key-keeps-freeze-from-old-epoch.md)
- [While a successor is down, `keys freeze LABEL` freezes nothing](freeze-by-label-misses-old-epoch.md)
- [A burst of calls about freezes cut a coordinator off from its parties](asking-about-freezes-breaks-links.md)
- [The audit of a frozen key ended with a thaw](audit-shows-frozen-key-thawed.md)
- [`backup export` succeeded at a party that lacked the freezes](backup-passes-before-freezes-arrive.md)
- [Export and verify passed over a damaged log of freezes](backup-passes-without-freezes.md)
- [After a crash just past a compaction, an offline export called a whole log of freezes damaged](compacted-freezes-called-damaged.md)
- [A coordinator's copy of the freezes fills its thin link](copy-of-freezes-fills-thin-link.md)
- [The printed cure for a damaged file of freezes deleted the mended file](cure-deletes-mended-freezes.md)
- [A party whose log of freezes was deleted or replaced never stored a freeze again](deleted-freeze-log-is-never-mended.md)
- [The thaw of a successful freeze got `id_conflict`](earlier-try-takes-a-freezes-mark.md)
- [A freeze at parties of 0.6.0 was refused for a false reason](early-upgraded-owner-cannot-freeze.md)
- [A lone added cell on empty disks vouches for a removed one](emptied-added-cell-forgets-freezes.md)
- [Freezes that never happened used up the limit](failed-freezes-count-against-limit.md)
- [One thaw that waited for a cell used up the burst, and its keys then stayed frozen](failed-thaws-use-up-the-burst.md)
- [With distant parties, `keys freeze` failed with its default timeout](far-freeze-command-gives-up.md)
- [A freeze called a key unknown that the coordinator knew to be lost](freeze-calls-lost-key-unknown.md)
- [Under a rate limit of 2 or 3 a second, `keys freeze` never succeeded](freeze-never-fits-small-rate-limit.md)
- [With too few parties, a freeze was refused after more than a second](freeze-refused-after-over-a-second.md)
- [During a handover a freeze was refused, and the key signed](freeze-refused-during-handover.md)
- [A freeze with the key's present mark succeeded, and froze nothing](freeze-succeeds-and-key-signs.md)
- [After a further successor, no freeze or thaw succeeded until the retirement](freezes-fail-after-further-successor.md)
- [Freezes that a coordinator learned before its note's volume was mounted never reached that volume](freezes-miss-late-volume-of-note.md)
- [Freezes that other parties certify take a smaller party past its memory](freezes-pass-a-partys-memory.md)
- [On slow parties a large freeze got `retry` until it gave up](large-freeze-never-ends-on-slow-parties.md)
- [A late copy of a freeze undid a thaw, through one party that had missed it](late-freeze-spreads-from-party-without-thaw.md)
- [A late freeze's repeat lost to an earlier try, which came back after the thaw](late-freezes-repeat-loses-to-earlier-try.md)
- [A thaw that had timed out arrived late, and undid a later freeze](late-thaw-undoes-later-freeze.md)
- [The log of freezes grew without bound](log-of-freezes-grows-for-ever.md)
- [A freeze that every party has lost only raises an alarm](lost-freeze-only-raises-alarm.md)
- [A successor signs with a frozen key while a coordinator copies the old epoch's freezes](successor-signs-while-freezes-are-copied.md)
- [A note's volume that is mounted while the note is being read is overwritten](volume-mounted-during-a-read.md)
- [Three restored disks lose a signature whose signers never stored it](signers-never-store-a-chosen-signature.md)
- [The vote's trip passed for a jam, and a failover then made thousands of calls late](vote-passes-for-a-jam.md)
- [A coordinator's copy of the freezes could be read by every user of its host](note-of-freezes-open-to-all.md)
- [`backup export --offline` passed over a damaged log of freezes](offline-export-hides-damaged-freezes.md)
- [The old epoch's backup left out freezes made since the handover](old-backup-drops-successors-freezes.md)
- [After a freeze in the successor, the old party's export failed for good](old-export-fails-after-later-freeze.md)
- [Retrying a batch of old IDs froze the coordinator for up to 24 s](old-ids-hang-coordinator.md)
- [A party that was cut off or paused during a freeze raised `rolled_back`](party-behind-called-rolled-back.md)
- [A freeze at a paused gateway came back after its repeat was thawed](paused-gateway-freezes-after-thaw.md)
- [Repeated freezes ran a mark ahead of the clock](quick-freezes-outrun-the-clock.md)
- [A cell that was listed again signed with keys frozen in its absence](relisted-cell-signs-with-frozen-key.md)
- [A freeze succeeded without a removed cell that other coordinators still served](removed-cell-signs-after-freeze.md)
- [A removed cell that came back into reach undid a later freeze in every cell](removed-cell-thaws-later-freeze.md)
- [A freeze that was repeated until it succeeded still came back after the thaw](repeated-freeze-returns-after-thaw.md)
- [Repeating one freeze while a cell was down used up the group's freezes](repeated-freeze-uses-up-limit.md)
- [A repeated handover brought a frozen key without its freeze](repeated-handover-leaves-freeze-behind.md)
- [After a restore, a thaw from before the loss undid a later freeze](restore-thaws-later-freeze.md)
- [Parties on old disks could skip a restored party's freezes for good](restored-freeze-never-spreads.md)
- [An old epoch that was restored after its handover confirmed a freeze, and the successor signed](restored-old-epoch-confirms-freeze.md)
- [`succession check` called a backup sound that had lost its freezes](retire-check-ignores-freezes.md)
- [`succession check` passed although the successor lacked a freeze of the old backup](retire-check-passes-without-old-freeze.md)
- [A successor that was rolled back signed, though the old epoch and the coordinator had the freeze](rolled-back-successor-ignores-old-epochs-freeze.md)
- [A coordinator gave a lost freeze back to the old epoch, and signed with that key in the successor](successor-lacks-freeze-that-coordinator-kept.md)
- [A removed cell answered for freezes that it never got](thaw-succeeds-and-key-stays-frozen.md)
- [A thaw succeeded while lost freezes were given back, and the key then stayed frozen](thaw-undone-while-freezes-return.md)
- [The gate holds back proof of lost keys, and a label gets a second key](gate-delays-tallies-label-gets-second-key.md)
- [After a restore, a frozen key signs beside a coordinator that has kept its freeze](frozen-key-signs-beside-coordinator-that-kept-it.md)
- [After a party restarts, a full note drops its newest freezes for the oldest](note-drops-newest-freeze-after-restart.md)
- [While a successor is down, a freeze holds nowhere, and the old epoch signs on](freeze-lost-while-successor-is-down.md)
- [While an old epoch is down, every thaw gets `retry`, and the key signs](refused-thaw-takes-effect.md)
- [A thaw of a `tr` path succeeds, and does nothing](thaw-of-taproot-output-does-nothing.md)
- [A party that cannot write one freeze serves no coordinator, and says that it is ready](full-policies-volume-shuts-gate.md)
- [A try of a freeze that has no `next_mark` can undo a thaw that it meets](late-freeze-meets-its-thaw.md)
- [A party that has lost its place in a coordinator's freezes reads all their names before it serves it](gate-reads-all-names-again.md)
- [A saga demanded a handover from parties that had provably lost a freeze](saga-demands-handover-without-lost-freeze.md)
- [A saga demanded at once that the old epoch obey a thaw](saga-hurries-thaw-in-old-epoch.md)
- [Freezes that are made at once can pass a group's limit](concurrent-freezes-pass-limit.md)
- [A coordinator's file of freezes is overwritten if it cannot be read, and a failed write is only logged](kept-freezes-fail-in-silence.md)
- [A damaged log of freezes is never written anew](damaged-log-of-freezes-stays-damaged.md)

### Audit (`ops/audit`, `party/journal`)

- [An export that was moved away each time never counted, if each had the same name](export-under-one-name-never-counts.md)
- [An export frees nothing on a volume that has no block left](export-cannot-free-a-full-volume.md)
- [An export to standard output counted as a safe copy at once](piped-export-counts-at-once.md)
- [A key's events left out, in silence, that its child was disabled](audit-omits-disabled-child.md)
- [With one party's exports missing, `audit find` vouched for too late a time](audit-vouches-past-its-exports.md)
- [`audit find` said "not signed" after a handover that its exports recorded](audit-ignores-handover-that-it-reads.md)
- [`audit find --until` said "not signed" of a time before its first export](audit-denies-what-precedes-its-exports.md)
- [`audit find --path m/0/5/tr` said that nothing was signed](audit-denies-signature-for-misspelt-path.md)
- [`audit find --events` said that a frozen Bitcoin address was never frozen](audit-hides-freeze-of-bitcoin-address.md)
- [The audit dated a signature inside a freeze that had held](audit-dates-signature-inside-freeze.md)
- [An export on the party's own device counted as a safe copy](export-on-own-device-counts-as-safe.md)
- [A trial audit export let the party delete its records](trial-export-lets-party-delete-its-audit.md)
- [After a succession, `audit verify` called every sound old export bad](audit-accuses-old-epoch.md)
- [One `audit export` as root stopped the timer's exports for good](audit-export-by-root-stops-timer.md)
- [`audit export` signed an empty export while the journal's volume was away](audit-export-without-journal-volume.md)
- [After disks were replaced, `audit find` left signatures out and exited with 0](audit-find-silent-after-new-disks.md)
- [After a party's disk was replaced, the audit missed holes in its exports](audit-gap-hidden-after-new-disk.md)
- [`audit verify` missed a request ID that two derived keys had signed](audit-misses-two-paths.md)
- [A party that had stopped exporting passed `audit verify --strict` with status 3](audit-window-passes-silent-party.md)
- [The runbook's cure for `storage_damaged` dropped audit records, and made the party look rolled back](damaged-journal-cure-forks-the-audit.md)
- [Damage to the end of a journal could raise `disk_failing` for a sound disk](damaged-journal-raises-disk-failing.md)
- [Audit records that were deleted unexported failed no command](deleted-audit-records-pass-unseen.md)
- [`audit find` exited with 0 without the parties of an earlier epoch or a removed cell](find-passes-without-old-parties.md)
- [A party went on syncing into a journal file that had been deleted or replaced](journal-deleted-while-running.md)
- [A journal that was mounted late was overwritten](late-mount-overwrites-journal.md)
- [A restored party that first started with no network made `audit find` silent](offline-start-hides-rollback.md)
- [With a secret sealed by a KMS, every export of the audit's timer failed](sealed-secret-stops-audit-timer.md)

### Backups (`keys/backup`)

- [Once the restored party's disk was gone, no note ended the doubt](notes-never-check-copied-doubt.md)
- [A note that showed a loss ended the doubt about a restore](note-that-shows-loss-ends-doubt.md)
- [With the notes lost too, a restore outside the lowest cell gave newer labels second keys](restore-in-second-cell-frees-labels.md)
- [With two cells, a routine restore stops the making of keys](restore-beside-second-cell-makes-no-key.md)
- [With the coordinators' notes lost too, a restore gave newer labels second keys](unchecked-restore-frees-labels.md)
- [A handover or a new disk after an unchecked restore gives a label a second key](successor-drops-doubt-of-restore.md)
- [Removing the lowest cell after an unchecked restore gives a label a second key](removed-cell-drops-doubt-of-restore.md)
- [Hundreds of the successor's keys keep part of a freeze from the old epoch](many-new-keys-keep-freeze-from-old-epoch.md)
- [A coordinator's stale note passed for a check of a restore](stale-note-checks-restore.md)
- [A failed restore made the note that checked the next one](failed-restore-makes-its-own-note.md)
- [`status` did not say that an unchecked restore stops new keys](status-hides-unchecked-restore.md)
- [A successor's cell that missed a grant ignored its revocation, if its twins were down or new](returning-cell-has-no-twin-to-ask.md)
- [One export as root left a backup whose restore was not whole](backup-export-by-root-spoils-restore.md)
- [A dump that was restored with `--data-only` passed for the store](data-only-dump-signs-again.md)
- [An export from a party that had not started since its restore left out the successor](export-drops-restored-successor.md)
- [An export could succeed on a rotten backup](export-passes-rotten-backup.md)
- [Peers that had copied a stale restore undid a failed one](failed-restore-regains-word-from-peers.md)
- [After four disks were restored from snapshots, `audit find` left a signature out and exited with 0](find-silent-after-restored-snapshots.md)
- [An interrupted restore left a party sure that it had every key](interrupted-restore-keeps-word.md)
- [With two cells that were both added later, one restored party was not enough](later-cells-need-four-restores.md)
- [A mirror of a backup stayed damaged after an export had mended the backup](mirror-keeps-damaged-files.md)
- [A mirror of a backup stayed doubted after an export had passed](mirror-stays-doubted.md)
- [An export to a new directory passes after every party has lost a key](new-backup-passes-after-loss.md)
- [A restore that was out of date passed for the latest](old-restore-passes-for-latest.md)
- [A power cut could bring back the mark of a restore](power-cut-revives-restored-mark.md)
- [A removed cell's stranded key kept an old backup from bringing the cluster back](removed-cell-stops-old-restore.md)
- [A restore onto a data directory of 0.2.0 made every label unusable until all seven parties were up](restore-before-upgrade-unconfirms-keys.md)
- [A restore confirmed keys that a dead cell had stranded, and moved confirmed labels](restore-confirms-stranded-keys.md)
- [Restoring a backup to one party made void keys confirmed everywhere](restore-confirms-void-keys.md)
- [`backup restore --keys` took a backup that lacked some of those keys for whole](restore-ignores-missing-keys.md)
- [A restore in a cell that was added since the last key brought nothing back](restore-in-added-cell-never-spreads.md)
- [After a restore to a party of a third cell, labels got second keys](restore-in-third-cell.md)
- [A restore that failed left standing an earlier one's word that the party had every key](restore-keeps-earlier-word.md)
- [Restoring a backup to one party moved confirmed labels to void keys](restore-moves-label.md)
- [Once the first cell had been replaced, a restore needed the same four parties in both cells](restore-needs-same-four-twins.md)
- [A replica that hears its restored twin late makes no keys](late-twin-stops-keys.md)
- [With two cells, a cell that was restored alone found no label](restore-one-cell-of-two.md)
- [A restore that was interrupted and run again left labels and listings at `retry` for good](restore-run-twice-leaves-keys-unconfirmed.md)
- [A restore did nothing for a party whose host had an old manifest](restore-uses-stale-manifest.md)
- [A file of results that was put back was never served again](restored-file-of-results-stays-hidden.md)
- [A new cell that was filled by a restore signed before any other knew of it](restored-new-cell-ids-called-unknown.md)
- [`policy await` passed in an old epoch that was restored after its handover, and the successor signed](restored-old-epoch-confirms-revocation.md)
- [An old epoch that was restored forgot its successor, and a label got two keys](restored-old-epoch-forgets-successor.md)
- [After a crash, one PostgreSQL with two addresses was briefly called restored](second-address-of-store-looks-restored.md)
- [A successor's backup was useless without one file that holds no key](successor-backup-lacks-ending.md)
- [Peers that had restarted missed a restore that was undone, and `audit find` omitted a signature](undone-restore-goes-unseen.md)

### Succession, import and export (`keys/succession`, `keys/importing`, `keys/export`)

- [A gateway that was down through a handover polled before it hears of the successor](gateway-polls-before-it-hears-of-successor.md)
- [A gateway signed a job again while it linked to a successor](gateway-signs-before-it-links-to-successor.md)
- [At a second refresh, `succession finish` passed over a stale `--destroy` path](finish-trusts-last-refreshs-list.md)
- [`succession check` failed while owners froze keys](check-fails-while-keys-are-frozen.md)
- [A successor's cell that missed a grant ignores the old epoch's revocation](returning-cell-ignores-old-revocation.md)
- [A restart made a coordinator take the outdated successor that it had refused](restart-takes-outdated-successor.md)
- [`succession finish` could not be repeated once it had destroyed a `--destroy` file](finish-cannot-be-repeated.md)
- [The refresh's check could not export with a clear secret beside a sealed one](check-cannot-export-clear-and-sealed.md)
- [`succession check` failed while clients made keys](check-fails-while-keys-are-made.md)
- [A refresh broke the old party on a host that also had a coordinator](refresh-breaks-party-beside-coordinator.md)
- [An old party that copied signatures began the wait to retire again](restart-begins-the-wait-to-retire-again.md)
- [A successor took a removed cell's number](successor-takes-removed-cells-number.md)
- [A second `party pin` ignored `--like` in silence](second-pin-ignores-like.md)
- [A killed `keys export receive` left shares in the clear](killed-receive-leaves-shares.md)
- [`policy await` waited for a retired epoch, and gave no way forward](await-asks-retired-epoch.md)
- [`policy await` confirmed a revocation while another epoch could still sign](await-ignores-other-epoch.md)
- [`policy await` left the old epoch out once a retirement was signed](await-trusts-undelivered-retirement.md)
- [Under a cap, a failed import could never be repeated](capped-import-never-finishes.md)
- [After a label clash, a handover needed more than four old parties](clash-stops-handover.md)
- [A new party that lost its disk early left a successor that listed and made no key](early-lost-disk-strands-successor.md)
- [Two exports at once left an index that lacked the newest key](export-at-once-forgets-index-entry.md)
- [An export between a restore and the party's start made `audit find` silent again](export-before-start-hides-rollback.md)
- [A key could be exported under a label that names another](export-gives-key-anothers-label.md)
- [After a clash, an export to the usual directory forgot which key had the label](export-keeps-stale-rank.md)
- [`backup export` passed in a first cell that was cut off, while the cluster had keys that the backup lacked](export-passes-in-cut-off-cell.md)
- [Once a handover had been tried, an export passed without the keys of unheard parties](export-passes-while-handover-waits.md)
- [One label with a no-break space stopped a whole export](export-refused-for-no-break-space.md)
- [An export dealt a key under the group of a stranded import](export-takes-key-under-stranded-name.md)
- [`backup export` said "that is all" on the word of parties that were all rolled back](export-trusts-rolled-back-quorum.md)
- [`backup export` said "that is all" without a key, if its party had just been cut off or paused](export-vouches-on-stale-word.md)
- [An unnoticed run and an export hid a rollback, and `audit verify` saw no lost journals](exported-run-hides-rollback.md)
- [An import that had failed half way could never be repeated](failed-import-cannot-be-repeated.md)
- [An audit export from a snapshot passed for current, so `audit find --until` denied a signature](find-trusts-export-of-a-snapshot.md)
- [After a rescue, a signed ID got `outcome_unknown` at a coordinator that was a moment behind](further-successor-id-outcome-unknown.md)
- [`succession run` succeeded for a successor that could list and make no key](handover-ends-in-blank-successor.md)
- [Four old parties that had lost a key ended a handover without it](handover-ends-without-some-keys.md)
- [A handover ended while another coordinator knew of lost keys, and a label got a second key](handover-ignores-other-coordinators-note.md)
- [`succession run` waited for ever for an old cell that had been removed](handover-stuck-after-old-cell-removed.md)
- [An import that passed a cap was accepted by the dry run, and then stopped halfway](import-check-ignores-cap.md)
- [`keys import --dry-run` imported keys after a failed import](import-dry-run-stores-keys.md)
- [An imported key got `unknown_key` after its import had succeeded](imported-key-called-unknown.md)
- [While only the old epoch could sign, `oncesig sign --key LABEL --job` failed, and no key could be read](labels-fail-while-the-old-epoch-signs.md)
- [`audit export` failed for records that an earlier export had](lone-export-fails-for-saved-records.md)
- [A coordinator that only the successor lists answered old IDs with `outcome_unknown`](new-coordinator-old-ids-outcome-unknown.md)
- [After step 5 of a succession, the revocation commands failed for the old epoch, which still signs](old-epoch-revocation-cannot-be-awaited.md)
- [An old epoch's ID with a successor's key got `outcome_unknown`, though it was signed or could be](old-id-with-successors-key-called-unknown.md)
- [Of seven `succession policy` commands at once, one failed](operators-crowd-out-each-others-successor.md)
- [During a succession, `policy quarantine` took a run of the other epoch](quarantine-accepts-other-epochs-run.md)
- [One failed read at a party's start made it invent a successor](read-error-invents-successor.md)
- [A withdrawn import that was allowed again took its client past its cap](reallowed-import-passes-cap.md)
- [A coordinator that was removed during a succession came back, and signed](removed-coordinator-returns-in-successor.md)
- [Coordinators that were all replaced during a succession went on signing in the old epoch](removed-coordinator-signs-in-old-epoch.md)
- [A gateway that the successor had removed signed again in the old epoch](removed-gateway-signs-in-old-epoch.md)
- [Repeating a failed import hid the loss of other keys](repeated-import-hides-lost-keys.md)
- [A gateway that restarted before its successor could sign signed nothing](restart-forgets-that-the-successor-is-down.md)
- [A coordinator's restart sent new IDs back to the old epoch, and the retirement lost their signatures](restart-stamps-old-epoch.md)
- [`succession check` could not read a clear secret beside a sealed one](retire-check-cannot-read-clear-secret.md)
- [`succession check` allowed the retirement although the successor's second cell had never run](retire-check-ignores-new-second-cell.md)
- [`succession check` allowed the retirement while the old epoch's second cell was signing](retire-check-ignores-other-cells.md)
- [With a void key in the old epoch, `succession check` could never pass](retire-check-never-passes-with-void-keys.md)
- [With a new party lost for good, `succession check` never passed after a restart](retire-check-never-passes-without-lost-party.md)
- [`succession check` passed although no new party had a listed key](retire-check-passes-without-a-key.md)
- [Any change of policy restarted the wait to retire](revocation-restarts-wait-to-retire.md)
- [During a succession, `--safe-to-restart` passed for an old party that was one of the last four](safe-to-restart-ignores-old-epoch.md)
- [`--safe-to-restart` passed over an epoch that its coordinator does not serve](safe-to-restart-skips-unserved-epoch.md)
- [`keys deal` refused ordinary share files without naming the cause](share-file-refusals-miss-the-cause.md)
- [An export that the quota outran was reported as `rolled-back`](slow-export-looks-rolled-back.md)
- [An interrupted `keys export receive` left shares in a hidden file](stopped-receive-leaves-hidden-shares.md)
- [One call by a stranger took a core of a coordinator for minutes](stranger-successor-burns-cores.md)
- [A handover ended although the new policies lifted a cap](succession-lifts-cap-on-keys.md)
- [The old epoch called a key unknown that its successor had confirmed](successor-key-called-unknown.md)
- [`--unfinished` was accepted after the handover had ended](unfinished-accepted-after-handover.md)
- [`--unfinished` could pass over an epoch that had made keys, or went on to](unfinished-evidence-goes-stale.md)
- [A successor that had lost its disks asked for a second handover, which gave its labels second keys](wiped-successor-told-to-hand-over-again.md)
- [`keys create` brought in an import that all seven operators had withdrawn](withdrawn-import-gives-label-old-key.md)
- [A withdrawn import let a handover end without a lost key](withdrawn-import-hides-lost-key.md)
- [A withdrawn import kept its labels for ever, or came in after all](withdrawn-import-keeps-its-labels.md)

### Policies and manifests (`trust`, `peers/relay`)

- [`revoke-client --install` could not be repeated after its install failed](revocation-cannot-be-installed-again.md)
- [`policy init` dropped disabled keys and approvers with only a note](policy-init-drops-guards.md)
- [After `deny-group CLIENT '*'`, `policy await` said that nobody had revoked](await-never-sees-all-groups-denied.md)
- [One operator's policy with many approvers stopped all seven parties for seconds, and again at each later change](approver-list-stalls-all-parties.md)
- [With one party down, `policy await --group` could fail for as long as it stayed down](await-of-a-group-needs-all-seven.md)
- [A party that was cut off showed a revoked client's signatures to a dishonest coordinator](cut-off-party-serves-revoked-client.md)
- [A gateway whose client was revoked passed `doctor`](doctor-passes-revoked-gateway.md)
- [A new disk gave `disowned-claim`, and a relayed policy `stale_policy`](false-alarms-after-sound-changes.md)
- [Under `GODEBUG=fips140=only`, a sound manifest was said to have an unusable key](fips-only-blames-manifest.md)
- [`outcome_unknown` came at once while a signature's only holders were restarting](killed-holders-not-awaited.md)
- [A label can move if the cell that chose its key is down for two revisions](label-moves-when-proposal-misses-revision.md)
- [A party behind a thin link did not finish fetching large policies](large-policy-thin-link.md)
- [`policy init --lost` dropped an operator's caps](lost-policy-lifts-cap.md)
- [The manual's cure for a lost policy switched a disabled key back on, and lifted the second approver](lost-policy-lifts-guards.md)
- [`policy init --lost` could take a version below the one in force](lost-policy-takes-lower-version.md)
- [One operator's policy ended `never_signed`, `not_found` and `cancelled` for good, with all seven parties up](one-operators-policy-ends-never-signed.md)
- [A repeated flag was silently dropped, so `policy await` confirmed a revocation that was not made](repeated-flag-revokes-less.md)
- [A revocation in the old epoch, after the new policies were made, was not carried over](revocation-not-carried-over.md)
- [A gateway whose client was revoked passed `/readyz` and Vault's `sys/health`](revoked-gateway-passes-health-checks.md)
- [A revoked gateway still passed `/readyz` in three cases](revoked-gateway-still-passes-readyz.md)
- [After four operators denied a group, one party being down stopped the client's listings and turned `denied` into `retry`](revoked-group-blocks-listing.md)
- [Two `manifest sign` commands at once each signed a rival revision](rival-revisions-at-once.md)
- [Two rival revisions gave a label a second key](rival-revisions-second-key.md)
- [Given the cluster's URL, operators signed two revisions of one number](rival-revisions-with-url.md)
- [Ordinary policy commands did without a client's approver, and did not say so](second-approver-replaces-first.md)
- [Starting the Solana approver a second time erased approvals from the running one's ledger](second-approver-start-erases-ledger.md)
- [An empty second cell of a cluster's first revision gave confirmed labels new keys](second-cell-of-first-revision-passes-for-whole.md)
- [Four parties of a third cell signed nothing after one had skipped a revision](skipped-revision-stops-four-parties.md)
- [Installing two policies in order, one cell after the other, raised `stale_policy`](stale-policy-raised-by-orderly-install.md)
- [Two revisions that each list a lower cell can stop all making and listing of keys](two-lower-cells-in-two-revisions.md)
- [`outcome_unknown` is said while the parties that hold the signature are up but not ready](unready-holder-not-awaited.md)
- [After one new grant, a successor can ignore what all the old operators revoke](one-new-grant-hides-old-revocation.md)
- [A cell added to a successor denies its new clients, and blocks the retirement](new-cell-denies-successors-client.md)
- [A successor makes keys past a cap that the old epoch has lowered](successor-ignores-old-epochs-cap.md)
- [A saga demanded a revocation that the successor had lost, and the old epoch had never renewed](saga-demands-overruled-revocation.md)

### Keys and cells (`keys`, `coordinator/desk`, `coordinator/router`)

- [Making 6,000 keys took a coordinator of 192 MiB to 250](making-keys-passes-coordinators-memory.md)
- [A restarted coordinator denied a removed cell's signatures while that cell ran](restarted-coordinator-ends-removed-cells-ids.md)
- [A restarted coordinator handed out stamps of a successor that had no keys](restart-hands-out-stamps-that-cannot-sign.md)
- [With the second cell down, a refusal to make keys named nobody, and the packages waited a minute](create-hangs-while-second-cell-is-down.md)
- [When the first of two cells fell silent, a listing of keys was refused only after 1.4 s](listing-late-when-first-cell-freezes.md)
- [One client that paged through its keys took a coordinator to twice its `memory`](paging-keys-passes-memory.md)
- [After all seven parties started on empty directories, a label got a second key](all-disks-lost-label-moves.md)
- [A cancel of a removed cell's ID gave an outcome, and the ID was then signed](cancel-in-removed-cell-then-signed.md)
- [Redials that had been cancelled held up the rest of a program's](cancelled-redials-keep-their-place.md)
- [A request is refused as `cancelled`, and the ID is then signed](cancelled-then-signed.md)
- [`CheckLabels` passed a list that `CreateKeys` refused](checklabels-misses-equal-labels.md)
- [After a clash, a restore lost the other labels of a call, or stopped all listing](clash-costs-other-labels.md)
- [With a cold cache, a party read keys only after their requests had been refused](cold-keys-are-read-too-late.md)
- [A power cut just after a key was confirmed could keep the last disk from refilling its cell](confirmed-lock-counts-as-lost.md)
- [`--count 0100` made 64 keys](count-read-as-octal.md)
- [A restart of the party with the lowest cap let a client have twice as many keys](crash-lets-client-pass-cap.md)
- [A coordinator that had lost two links said `denied` for a key that signs](cut-coordinator-denies-allowed-key.md)
- [A first cell that was cut off from its own removal called new keys unknown](cut-off-cell-calls-key-unknown.md)
- [A first cell that was cut off from its own removal left later keys out of listings](cut-off-cell-lists-too-few.md)
- [A gateway whose home cell was cut off from the others never signed with a new key](cut-off-third-cell-never-signs-new-key.md)
- [A running party whose `keys/index/` is deleted loads every key into RAM](deleted-index-outgrows-memory.md)
- [`--safe-to-restart` said safe for a minute after transcripts were deleted](deleted-transcripts-pass-for-safe.md)
- [`doctor` and `status` passed a coordinator that could make no key](doctor-ignores-keys-note.md)
- [An `Idempotency-Key` that was sent twice on one line was another job](doubled-idempotency-key-signs-twice.md)
- [An empty `label` was refused as a malformed key](empty-label-blames-key.md)
- [The only listed cell vouched for a removed one from empty disks](empty-only-cell-vouches-for-removed-cell.md)
- [Empty disks in a relisted cell vouched for its old ones](empty-peers-vouch-for-relisted-party.md)
- [Twins on empty disks vouched for a cell that was listed again](empty-twins-vouch-for-relisted-cell.md)
- [One failed create stopped a capped client making keys, for good](failed-create-blocks-capped-client.md)
- [Beside an unfinished run, distant parties never called a key unknown](far-parties-never-call-key-unknown.md)
- [`audit find --until` failed for good with an old epoch's exports](find-fails-for-ended-cell.md)
- [`audit find` exited with 0 for a time that a cell's exports did not reach](find-silent-after-lost-cell.md)
- [In a cluster whose first cell was not number 0, lost disks stopped listing and creating](first-cell-not-zero-never-refills.md)
- [Five leads on stored keys](five-leads-on-stored-keys.md)
- [A cell whose storage hung kept its coordinators, which said that they were ready](hung-cell-keeps-its-traffic.md)
- [A hung `keys/` stopped all making of keys, and raised no alarm](hung-keys-volume-no-alarm.md)
- [An ID whose key no running party had got `retry` that was not marked as doubt](id-of-hidden-key-gets-bare-retry.md)
- [An `Idempotency-Key` that ended in a quotation mark named another ID](idempotency-key-loses-quote.md)
- [A party behind a thin link never finishes copying the keys](key-catch-up-livelock.md)
- [A few listings at once stalled all signing at the coordinator](key-listings-stall-signing.md)
- [The core signed with whatever key share it was handed](key-share-unchecked.md)
- [A confirmed key could not be found or listed with six parties up](key-unreadable-with-six-up.md)
- [A batch with many unknown labels was answered after more than a second](label-batch-hangs.md)
- [Each token had a label cache of its own, outside the memory limit](label-caches-pass-memory.md)
- [A label that 0.2.0 had given two keys named one of them by a guess](label-had-two-keys-before-upgrade.md)
- [A returned key lost its label to a stranded one, after three failovers](label-moves-after-three-failovers.md)
- [A label moved after the second cell had shown a key that the first had only proposed](label-moves-when-second-cell-shows-first.md)
- [Labels were overwritten past 4 GiB of label text](label-text-wraps.md)
- [A batch by label that was larger than the rate limit was never signed](labelled-batch-never-fits-rate-limit.md)
- [A labels file with a narrow no-break space or a word joiner made a second key for what reads as one label](labels-file-takes-invisible-spaces.md)
- [The only cell that had the keys on disk could be removed](last-cell-with-keys-on-disk-removed.md)
- [A coordinator that started before its note's volume overwrote the note](late-keys-note-is-overwritten-unread.md)
- [With too few parties, a listing was refused only after 5 s, and a batch by label after 1.8 s](late-refusals-about-keys.md)
- [A lying party can have a stranded key confirmed, after cells have died while making keys](liar-confirms-stranded-key.md)
- [A lying party could hide a key from a listing, just after a failover](liar-hides-key-after-failover.md)
- [One lying party could give a label to a key that was never confirmed](liar-revives-void-key.md)
- [One lying party can have a request refused as `cancelled`, though nobody cancelled it](liar-says-cancelled.md)
- [Listing keys failed over a 50 Mbit/s link if two coordinators were listed](listing-abandoned-on-ordinary-link.md)
- [A listing of 10,000 keys failed at a coordinator behind a thin link](listing-never-fits-thin-link.md)
- [After a failover, listings left out a key that a create had returned](listing-omits-key-after-failover.md)
- [After two creates are cut short, listings stop until that create is repeated](lock-and-stranded-key-stop-listing.md)
- [A key was called unknown after the parties that had its certificate lost their disks](lock-passes-for-every-key.md)
- [An ID whose key only an absent party had got a plain `retry` for ever](lost-key-retries-without-doubt.md)
- [With the transcripts lost at all seven parties, nothing said so](lost-transcripts-no-alarm.md)
- [Making keys fills every party's volume at once, and nothing is signed](making-keys-stops-all-signing.md)
- [Under a rate limit, `keys create` of some thousand keys never ended](many-keys-never-fit-rate-limit.md)
- [A new cell filled itself from one party that had missed a freeze](new-cell-fills-from-one-stale-party.md)
- [A coordinator that lacked a new cell said `outcome_unknown` of its signed IDs](new-cell-id-outcome-unknown.md)
- [A new cell took its keys from a removed cell, and signed with keys that were frozen since](new-cell-takes-keys-from-removed-cell.md)
- [A key from a coordinator with no note hides a lost key](new-key-hides-lost-key.md)
- [A call to create keys waits eight seconds, and then names the wrong way out](create-waits-over-lost-keys.md)
- [A saga demanded a key of a successor that `succession run` had reported as blank](saga-ignores-blank-successor.md)
- [A repeated handover with fewer keys made a successor call a lost key unknown](repeated-handover-hides-lost-key.md)
- [A saga demanded word of a lost key that had been given up during a handover](saga-recalls-key-that-was-given-up.md)
- [A saga restored a backup that the real export refuses](saga-restores-backup-that-export-refuses.md)
- [New disks that copy many keys can move a label that has two](large-refill-breaks-a-tie.md)
- [A successor gives a second key to a label that only its restored predecessor has](restored-old-epoch-hides-key-from-successor.md)
- [With `--offline`, operators whose copies were stale could sign a rival revision](offline-signers-sign-rivals.md)
- [A coordinator's restart lost an old cell that was added after the successor's draft](old-cell-forgotten-on-restart.md)
- [During a handover from two cells, a listing left out keys that the one before it had returned](old-listing-omits-late-key.md)
- [After a handover, the old epoch's second cell could go on to make keys](old-second-cell-never-closes.md)
- [A coordinator could hide that a stored key is disabled, by repeating old vouchers](old-vouchers-hide-a-disabled-key.md)
- [One old disk hid a key that had been returned](one-old-disk-hides-new-key.md)
- [One coordinator gave a label a second key, while another that ran beside it knew the first](other-coordinator-moves-label.md)
- [After restarts, a later cell's own stranded key stops its listings](own-stranded-key-stops-listing.md)
- [A cell that had been paused was said to have lost keys](paused-cell-is-called-rolled-back.md)
- [With `lib/pq` behind PgBouncer, one cancelled `SignJob` made other processes' jobs fail](pooler-keeps-cancelled-statement.md)
- [An empty first cell whose second cell was removed gave confirmed labels new keys](rebuilt-first-cell-makes-second-key.md)
- [A first cell that was rebuilt listed without a key that a create had returned](rebuilt-first-cell-omits-key.md)
- [Refusals that reached no cell were not counted, so no alert fired for them](refusals-not-counted-no-page.md)
- [Across a cut, IDs that a relisted cell had just signed got `outcome_unknown`](relisted-cell-id-called-unknown.md)
- [A cell that came back on its old disks took the traffic before it had the keys](relisted-cell-takes-traffic-without-keys.md)
- [A first cell that ran without its volumes moved labels once they were mounted](remounted-cell-moves-labels.md)
- [A removed cell would not start on the latest manifest](removed-cell-cannot-start.md)
- [A removed cell went on giving stamps while no listed cell could sign](removed-cell-gives-stamps.md)
- [A removed cell passed an empty one for whole, and a label got a second key](removed-cell-refills-with-stale-keys.md)
- [Replies about a derived key named neither its path nor the key that verifies](replies-hide-derived-key.md)
- [Two client processes that stored rival successors at once could hide one](rivals-stored-at-once.md)
- [After a rollback of all seven parties, labels got second keys in silence](rollback-of-all-goes-unseen.md)
- [Four parties that were rolled back to before a key called it unknown](rolled-back-quorum-calls-key-unknown.md)
- [Restarts in turn beside an unfinished run stopped every group's listings](rolling-restart-stops-all-listings.md)
- [The guards let the last disk with the keys go](safe-to-restart-with-keys-in-ram.md)
- [A request for an ID that was signed and then cancelled got `cancelled`](signed-id-called-cancelled.md)
- [During a succession, a slow read of a key gave a signed ID `outcome_unknown`](slow-key-read-gives-outcome-unknown.md)
- [`status` exited with 0 when a cell could not sign](status-exits-with-zero.md)
- [The `label_clash` alarm showed a label and its group to anyone who could reach a coordinator](status-shows-label-to-stranger.md)
- [`status` did not say that no key could be made, or which links were broken](status-silent-on-keys-and-links.md)
- [A stream was told `stored` for signatures that only one party had](stored-for-refused-key.md)
- [One create that was cut short stopped all listing, with all seven parties up](stranded-key-stops-listing-seven-up.md)
- [One create that was cut short stopped all listing while a party was down](stranded-key-stops-listing.md)
- [One revision that listed two lower cells stopped all making and listing of keys](two-lower-cells-stop-keys.md)
- [A key that does not exist got `retry` unless the same four parties were up in both of the lowest cells](unknown-key-needs-same-twins.md)
- [A file with 30,000 unknown keys took 18 s or more to refuse](unknown-keys-slow-to-refuse.md)
- [One unknown label made a gateway refuse sound requests by label](unknown-label-refuses-good-rows.md)
- [`backup verify` passed against a cluster that had lost its keys](verify-passes-though-keys-are-lost.md)
- [`oncesig verify --key ID` said `valid` for a signature by another key](verify-trusts-hex-label.md)
- [A withdrawn import's key signs by its ID](withdrawn-key-signs-by-id.md)
- [Once any key is disabled, a page of Bitcoin jobs stops all signing for a moment](disabled-key-makes-listing-stall-signing.md)

### Stored signatures and disks (`party/results`, `party/space`, `host/disk`)

- [A party started on another epoch's data directory, and wrote over it](party-overwrites-foreign-directory.md)
- [A party started on another's restored directory, whose owner was then refused](party-takes-anothers-restored-directory.md)
- [The largest policies took a party far past the `memory` that it asked for](largest-policies-pass-partys-memory.md)
- [A cell that refused its only client for want of room kept getting that client's new IDs](full-cell-keeps-new-ids.md)
- [One client's refused requests deleted an idle client's signatures](refused-requests-delete-others-signatures.md)
- [When the room shrank, an idle small client lost all its signatures](shrinking-room-deletes-small-client.md)
- [Of two clients whose IDs shared three bytes, one's flood deleted the other's signatures](clients-with-like-ids-share-one-account.md)
- [A party deleted audit records that nobody had exported](unexported-audit-is-deleted.md)
- [A client that has just filled the room loses some signatures if another begins at once](newcomer-calls-in-a-debt.md)
- [A party that started before its volume was mounted lost signatures](../missed-mounts.md)
- [A party whose volume was away for seconds deleted its records when it returned](absent-volume-deletes-records.md)
- [Files of results that were damaged in place kept their room, and the guard passed](damaged-files-keep-their-room.md)
- [A flipped bit in a coordinator gave an invalid signature that was marked valid](damaged-forecast-passes-invalid-signature.md)
- [`doctor` said ok when PostgreSQL's disk was so slow that every job was refused](doctor-passes-slow-database-disk.md)
- [Results that were truncated raised no alarm](emptied-results-no-alarm.md)
- [While one party's disk was full, failed creates filled the others' memory](failed-creates-outgrow-memory.md)
- [Seven distant coordinators that were all flooded shared a cell unevenly](far-floods-share-unevenly.md)
- [After one failed write, the file store said `never_signed`, and later signed the job](file-store-trusts-failed-sync.md)
- [A transaction that failed on a damaged file of jobs went on to change it](failed-transaction-changes-job-file.md)
- [After a disk was replaced, `audit find` saw no gap](find-misses-gap-after-new-disks.md)
- [The start of a flood made some calls of other clients late](flood-makes-others-late.md)
- [Many floods at once cost earlier clients their signatures](many-floods-cost-others-signatures.md)
- [A flood's open stamps cost other clients their signatures](flood-outruns-the-count-of-clients.md)
- [One client's flood deleted other clients' signatures](flood-shortens-retention.md)
- [A restored PostgreSQL that first ran with `fsync` off was taken past the gateway's note](fsync-off-takes-store-past-note.md)
- [The guard let a disk go that others waited to copy from](guard-lets-last-copy-go.md)
- [One address's flood of TLS hellos delayed everyone's new connections](hello-flood-delays-others.md)
- [A hung disk raised no alarm while it hung](hung-disk-no-alarm.md)
- [While its disk hung, a party grew far past `memory`](hung-disk-outgrows-memory.md)
- [A dishonest coordinator's invalid result outlasted the shares of the real one](invalid-result-outlasts-shares.md)
- [A sole holder passed on 64 stamps in 30 s, and evicted copies went unreported](leads-on-copies-of-results.md)
- [A liar's rows buried the true signature](liars-copies-bury-a-signature.md)
- [A lookup by ID got `message_needed` though four parties had the signature, and one its message](lookup-by-id-fails-after-power-cut.md)
- [A lookup by ID alone got `message_needed` for a signature that exists](lookup-by-id-needs-four-copies.md)
- [One client's lookups stopped all signing at a coordinator](lookup-flood-shuts-others-out.md)
- [Lookups of old results could take every thread for disk work, ahead of the journal](lookups-take-every-disk-thread.md)
- [Lost files of results kept their room, so the party dropped its copies](lost-files-keep-their-room.md)
- [An old disk that was put back after a wipe raised no `rolled_back`](old-disk-after-wipe-raises-no-alarm.md)
- [An old disk that met its peers only after a minute raised no `rolled_back`](old-disk-unseen-for-a-minute.md)
- [A crash and then a power cut raised `rolled_back` for a freeze that never succeeded](power-cut-after-crash-called-rollback.md)
- [A power cut soon after keys were made raised `rolled_back`](power-cut-called-rollback.md)
- [A file that a power cut had left blank raised `storage_damaged` a day later](power-cut-false-damage-later.md)
- [A power cut could lose a little over a second of messages](power-cut-loses-over-a-second-of-details.md)
- [A signature whose ID was raced by another message was not stored by every party](raced-result-has-few-copies.md)
- [A damaged page of signatures raised no alarm, even when a request needed it](read-damage-no-alarm.md)
- [A repeated `keys export receive` signed a receipt for shares that were not on disk](receipt-for-unsynced-shares.md)
- [A party with the least `memory` outgrew it on a sound disk](recent-ring-outgrows-memory.md)
- [A party filled its own volume with its reserve, and then signed nothing](reserve-fills-volume.md)
- [Peers that had restarted missed an old disk that was put back after a wipe](restarts-hide-old-disk-after-wipe.md)
- [A party that could not write its results signed on, and said that all was well](results-unwritable-no-alarm.md)
- [With three slow disks among the last four parties, the second sync made signing uneven](second-sync-slows-slow-disks.md)
- [A flood of lists just under 4 KiB shut out signing](short-lists-flood-stops-signing.md)
- [`short_retention` stayed on after `results_quota` was raised](short-retention-outlasts-its-cure.md)
- [A file of results that lost one byte hid up to a megabyte of signatures](shortened-file-hides-sound-pages.md)
- [Damage deep in a file of results went unnoticed until a caller needed it](silent-damage-uses-up-copies.md)
- [A signature that only one party had was given, if no other could take a copy](sole-copy-is-given.md)
- [Repeats of large requests could crowd the link to a signature's only holder](sole-copy-repeats-crowd-a-link.md)
- [A flood left two tiny files for each that was thinned](thinning-leaves-tiny-files.md)
- [Three leads on damaged disks](three-leads-on-damaged-disks.md)
- [A party crashed when it could not list its results](unlisted-results-crash-party.md)
- [After a failed listing, the next restart deleted that run's signatures](unlisted-results-expire-at-once.md)
- [One failed listing of results/ at a start was never repeated](unlisted-results-for-good.md)
- [A party that could not write beside its secret took a missing volume for a new disk](unnoted-volume-passes-for-new.md)
- [One unreadable file stopped all copying at a party](unreadable-file-stops-copying.md)
- [A `volume_note` on the data volume passed if the secret lay on an enclosing one](volume-note-on-inner-volume.md)
- [A `volume_note` on the data volume was accepted, and guarded nothing](volume-note-on-its-own-volume.md)
- [A steady flood of calls for vouchers, or about freezes, shut out signing](voucher-flood-stops-signing.md)

### The API (`node/apiserver`, `node/transit`)

- [A gateway whose only client was refused for room said that it was ready](refused-gateway-says-ready.md)
- [A gateway that was short of descriptors denied good tokens](short-of-descriptors-denies-good-tokens.md)
- [Under a small rate limit, Vault's listing of keys never succeeded](vault-list-never-fits-rate-limit.md)
- [A request ID with an at sign in the wrong place could not be approved](request-id-with-at-sign-cannot-be-approved.md)
- [A read-only token could not read through Vault's API](read-only-token-cannot-read-through-vault.md)
- [After the parties had stalled for a moment, every gateway failed `/readyz` for a second more](all-gateways-stay-unready-after-parties-stall.md)
- [`doctor` said ok for a gateway whose `jobs.note` stopped every job](doctor-passes-gateway-without-note.md)
- [A gRPC reply that was dropped unread came out as `INTERNAL`](dropped-reply-is-internal.md)
- [A full coordinator closed gRPC connections without a word, and so cut calls off](full-coordinator-cuts-calls-off.md)
- [10,000 JSON or gRPC callers seemed to collapse a busy coordinator, and the harness was to blame](harness-caps-calls-of-a-crowd.md)
- [A `HEAD` with a gRPC content type got a body, which broke other callers' requests behind a proxy](head-reply-has-body.md)
- [A gRPC health watch over HTTP/1.1 was never ended, so the coordinator's memory grew without bound](health-watch-leaks.md)
- [A party's bound on large replies watched the wrong connection](large-findings-pass-their-bound.md)
- [Moving a token between two clients' files shut the second client out for good](moved-token-kills-file.md)
- [After one short cut, `/readyz` failed for five seconds while calls were quick](one-cut-keeps-gateway-out.md)
- [With one request ID or one bad label in it, a batch still fails at the gateway that has lost its job store](one-odd-row-keeps-batch-at-storeless-gateway.md)
- [Another gateway's new jobs took a restored file past a note](other-gateway-takes-file-past-note.md)
- [An oversized batch on a stream sometimes got gRPC's own error](oversized-batch-gets-no-code.md)
- [One stall made `/readyz` say "too slow" for a second, while calls were in time](ready-says-too-slow.md)
- [A removed token went on signing after a change to a gateway's tables](removed-token-outlives-new-tenant.md)
- [A removed token signed new messages for up to ten seconds, on calls whose headers had come earlier](removed-token-still-signs.md)
- [A stream that was refused in mid-upload could be reset before it was told why](reset-overtakes-refusal.md)
- [A seat whose connections were all reset passes for ended](reset-seat-passes-for-ended.md)
- [If a name's first address accepted connections but was not the party, the others were never tried](stale-address-hides-party.md)
- [A stream can call a signature stored before it brings it](stored-comes-before-answer.md)
- [A stranger could write 5 MB a second into a coordinator's log](stranger-fills-log.md)
- [A stranger's bad hand-overs held up every client's real ones](stranger-hand-overs-block-failover.md)
- [A stranger's long request IDs stalled a coordinator](stranger-long-id-stalls-coordinator.md)
- [A heading in a token file was a bearer token](token-file-heading-signs.md)
- [The gateway's token was printed by fmt and slog for a `Client`, and by slog's JSON for settings that hold an `Access`](token-printed-by-fmt-and-slog.md)
- [Transit decoded a long list before it counted it, and the gateway outgrew `memory`](transit-long-list-passes-memory.md)
- [Transit took `INPUT` for `input`, and signed its value](transit-reads-names-in-any-case.md)
- [A retry through Vault's Transit API got a second signature, at a gateway with no job store](transit-retry-signs-again.md)
- [One client's bulk `transit/verify` stopped all signing at its gateway](transit-verify-starves-signing.md)
- [gRPC replies that were left unread were in no account and had no deadline](unread-replies-pass-memory.md)
- [One client's flood on many streams takes a small coordinator past its `memory`](stream-flood-passes-memory.md)
- [Vault's `LIST transit/keys` got 503 for ever on an idle gateway with 60,000 keys](vault-list-never-fits.md)

### Request IDs (`coordinator/call`, `party/requests`)

- [A brief delay let memory clones sign twice](suspicion-cuts-canvass-short.md)
- [With one dissenting operator, a crashed coordinator's cancels stay in doubt](dissenter-keeps-closed-id-in-doubt.md)
- [After a coordinator's crash, cancels stayed in doubt with seven parties up](cancel-after-a-crash-stays-in-doubt.md)
- [One memory clone gave an ID two signatures, with no split, under a narrowed ballot](clone-signs-twice-under-narrowed-ballot.md)
- [One operator's policy and one absent party kept every new ID's cancel in doubt](one-dissenter-and-absent-party-leave-doubt.md)
- [One party with a failed journal kept every new ID's cancel in doubt](failed-disk-keeps-all-cancels-in-doubt.md)
- [An ID that ran out of time under narrowed ballots stays in doubt if parties then restart](lapsed-ballots-leave-doubt.md)
- [A lookup of a call that its caller had abandoned waited about 3 s](abandoned-lookup-waits.md)
- [A cancel says `outcome_unknown` at once when one of a stamp's last four parties is paused](cancel-gives-up-on-paused-seat.md)
- [`Cancel` stopped at the first `outcome_unknown`, though another coordinator could say `never_signed`](cancel-makes-no-appeal.md)
- [A cancel that raced many copies of its request said `outcome_unknown` for good](cancel-of-repeated-request-in-doubt.md)
- [A cancel that races its request says `outcome_unknown` for an ID that was never signed](cancel-race-ends-in-doubt.md)
- [A cancel says `outcome_unknown` for a signature that is about to be stored](cancel-unknown-just-after-signature.md)
- [A cancel that brought another message said `outcome_unknown`, and the first was then signed](cancel-with-other-message-then-signed.md)
- [A memory clone and one fault in computation could leak a key share](clone-and-fault-leak-a-share.md)
- [A memory clone could give one request ID two signatures while the other parties were connected](clone-race-signs-twice.md)
- [A caller whose memory was cloned in mid-call could get two signatures](cloned-caller-signs-twice.md)
- [A closed ID was briefly in doubt, with all seven parties up and unheard](closed-id-in-doubt-while-stamp-opens.md)
- [After a long cut, a coordinator handed out a stamp that had closed](closed-stamp-handed-out.md)
- [Killing all nodes lost signatures that callers had been given](crash-forgets-signatures.md)
- [A cursor that was not UTF-8 gave `ErrRetry`](cursor-not-utf8-retried.md)
- [`outcome_unknown` is said while the parties that hold the signature deny the request](denying-holder-counts-as-empty.md)
- [`party drain` passed while the party held the only way to rebuild some signatures](drain-passes-with-orphans.md)
- [A caller 300 ms from the cluster got almost no signature if it listed two coordinators](far-caller-never-signs.md)
- [At 200 ms from the parties, a lookup by ID that needed the stubs got a bare `retry` every time](far-lookup-by-id-never-ends.md)
- [One party on a slow link makes every unsigned ID of a closed stamp get `retry`](far-party-blocks-final-answer.md)
- [One party 650 ms away left every cancel and lookup of an unsigned ID in doubt](far-seat-leaves-every-cancel-in-doubt.md)
- [A coordinator that signed IDs of another's stamps stopped signing once `names_memory` was full](foreign-stamps-bar-coordinator.md)
- [Under a fork, `outcome_unknown` is said of a signature that is rebuilt seconds later](fork-passes-for-ended-signer.md)
- [A forked party lets an ID be signed after its cancel said `outcome_unknown`](fork-signs-after-cancel.md)
- [A hand-over of another ID's signature, during a signing, gives one ID two signatures](hand-over-race-gives-two-signatures.md)
- [A hand-over gives a `never_signed` ID a signature that was made under another ID](hand-over-takes-another-ids-signature.md)
- [A burst of lookups of large messages cut the coordinator off from its parties](large-lookups-break-links.md)
- [Steady lookups of large messages filled a thin link with answers that came too late](large-lookups-collapse.md)
- [Lookups of large messages made a coordinator behind 100 Mbit/s lose its parties](large-lookups-silence-parties.md)
- [A repeat was told `outcome_unknown`, and the signature was handed over later](late-hand-over-follows-doubt.md)
- [A `stamp_life` of over 2 h 51 min was accepted, and not kept](long-stamp-life-not-kept.md)
- [Just after a kill, a lookup could miss a stored signature](lookup-after-kill-misreads-index.md)
- [A lookup of an ID in doubt gets `retry` until its stamp closes](lookup-in-doubt-never-ends.md)
- [A lookup by ID that races the signature gets `message_needed`](lookup-races-publication.md)
- [A lookup waited for a dead party that had no seat, if another party was over 300 ms away](lookup-waits-for-party-without-seat.md)
- [A returned signature was lost when its stamp closed while one of its signers was out of reach](lost-without-any-restart.md)
- [A broken signer could deny a signature while the other signers were out of reach](lying-signer-denies-signature.md)
- [A lookup was told that a message is no longer kept, while a signer had it](message-dropped-while-a-member-has-it.md)
- [After one seat missed a cancel, the ID never got `cancelled`, and its sender was told to sign it under a new ID](missed-cancel-tells-caller-to-sign-anew.md)
- [A cancel says `never_signed`, and its repeat says `outcome_unknown`](never-signed-turns-unknown.md)
- [After a succession that replaced a lost party, an old ID with a new key got a bare `retry`](old-id-gets-bare-retry-after-lost-party.md)
- [An ID that was padded with spaces got a second signature](padded-id-signs-twice.md)
- [A planned stop lost returned signatures while a fellow signer was frozen](planned-stop-loses-orphans.md)
- [A signature that its signers rebuilt counted as no client's](rebuilt-signature-has-no-client.md)
- [An unsigned ID got `retry` for as long as parties came and went](retry-never-ends-while-parties-come-and-go.md)
- [A coordinator that ran through a rollback called a key unknown, unless it had heard all four parties](rollback-doubt-needs-all-four-heard.md)
- [Operators who signed one draft at once lost signatures](shared-draft-loses-signatures.md)
- [One party in a crash loop made the other six drop signatures that had just been returned](stamp-quota-loses-signatures.md)
- [A drained party that was needed again could be stopped with shares in hand](starved-drain-leaves-doubt.md)
- [For a signed ID with a stray first character, the refusal suggested a new ID](suggested-id-signs-twice.md)
- [One client's made-up stamps could shut out IDs of other coordinators' stamps](unknown-stamps-fill-the-book.md)
- [A lookup with the wrong message gets only `retry`](wrong-message-lookup-never-ends.md)
- [A coordinator that had just started handed out a stamp with only four seats](young-coordinator-narrow-stamp.md)

### Links and load (`host`, `coordinator/flight`)

- [On stalling hosts, a rise in load was refused for as long as it lasted](rise-in-load-is-refused-for-good.md)
- [On busy hosts, one cut between two parties had calls refused](one-cut-link-refuses-calls-on-busy-hosts.md)
- [A coordinator's uplink with a short queue could stay full after it had been too thin](full-uplink-never-recovers.md)
- [The harness's sessions multiplied an overload](harness-multiplies-an-overload.md)
- [A lane's count of blocks could wrap](lane-serials-wrap.md)
- [A gateway that started before its note's volume never read the note](late-note-is-overwritten-unread.md)
- [Calls were late when links began to lose many packets](lossy-udp-makes-calls-late.md)
- [A few lost batches made over one call in a hundred late](lost-batches-make-calls-late.md)
- [`message_needed` is taken back when a late publication reaches open seats](message-needed-taken-back.md)
- [After a thin spell, parity kept a coordinator's uplink full](parity-keeps-uplink-full.md)
- [With a coordinator's neighbour down, ratifying and then storing made its SDK calls late](ratifying-then-storing-makes-calls-late.md)
- [Holders whose links to a coordinator were reset passed for ended](reset-holders-pass-for-ended.md)
- [Three parties that returned set off a rush of refill, which made calls late](rush-of-refill-after-restarts.md)
- [Calls stayed late for a moment after one of the last four parties woke](stall-of-last-four-lingers.md)
- [A coordinator with thousands of streams collapsed on its own news, and did not recover](news-to-a-crowd-collapses-coordinator.md)
- [A coordinator took its own stalls for overload, and refused calls](stalling-coordinator-refuses-calls.md)
- [Behind a thin link, a restarted coordinator fetches commitments for ever](thin-link-never-recovers.md)
- [Links without UDP stayed late after their uplink had overflowed](thin-uplink-without-udp-stays-late.md)
- [Many large calls for vouchers made signing late at other coordinators](vouchers-stall-signing.md)
- [After an overload, calls for stored signatures stayed refused](window-stays-shut-after-overload.md)

### Commands, configuration and the rest

- [`doctor` said that a dead node was ready, if another had its admin address](doctor-takes-another-node-for-its-own.md)
- [`doctor` passed a gateway that could not start again](doctor-passes-gateway-that-cannot-start.md)
- [`jobs list --format csv` spoilt one signature in 64](csv-list-spoils-signatures.md)
- [Any user of a host could drain its party](any-user-drains-a-party.md)
- [On a busy machine a coordinator stayed on one thread, and collapsed](busy-machine-one-thread.md)
- [A changed message is told to go on under a new ID while the original can still be signed](changed-message-told-new-id.md)
- [A clock that went back could make a party divide by zero](clock-back-divides-by-zero.md)
- [`Client.Close` took three seconds just after a coordinator was cut off](close-waits-for-cut-coordinator.md)
- [A dishonest coordinator could block a request ID for good](coordinator-blocks-an-id.md)
- [A coordinator ran as the same user as a party on its host](coordinator-shares-partys-user.md)
- [A relative `passfile` was not sought beside the configuration, and was silently skipped](database-files-not-beside-configuration.md)
- [A call's deadline left out its wait for the coordinator's turn](deadline-began-after-the-wait.md)
- [When another program took the margin, a party deleted records far below its promised floor](deletes-below-floor.md)
- [`doctor` called a drained party ready](doctor-calls-drained-party-ready.md)
- [`doctor` passed on another party's data directory](doctor-passes-foreign-directory.md)
- [A dump that was taken before the upgrade passed for the store](dump-from-before-upgrade-signs-again.md)
- [The command line read `--group ""` as the group `default`](empty-group-is-default.md)
- [A party over 400 ms away never got a seat, though the manual allows 700 ms](far-party-never-seated.md)
- [Some hex messages of 16 characters or more were signed as base64](hex-message-signed-as-base64.md)
- [A party that was killed in its first moments lost its `first-start` mark](kill-at-first-start-loses-mark.md)
- [After a coordinator's pause of over 30 s, a party that was paused for 3 s passed for ended](long-pause-spends-the-wait.md)
- [After a coordinator's pause, a paused seat passed for one that had ended](paused-seat-passes-for-ended.md)
- [A quick rolling restart closed request IDs before they were signed](quick-roll-closes-fresh-ids.md)
- [Refilling from one peer takes quadratic time, and nothing signs meanwhile](refill-from-one-peer-grinds.md)
- [A refill from one peer keeps every run in RAM](refill-from-one-peer-outgrows-memory.md)
- [A restart was called safe for a party that could not start again](refused-file-stops-next-start.md)
- [The gate's build of a release failed now and then](release-lacks-a-module.md)
- [A second `party drain` said that the party could be stopped, without looking](second-drain-checks-nothing.md)
- [A setting in two letter cases took its last value](setting-twice-in-other-case.md)
- [Many coordinators on few cores signed next to nothing](small-batches-swamp-starved-parties.md)
- [A `first-start` mark that kept coming back was taken without a word](stale-first-start-mark-unreported.md)
- [A coordinator that was stopped as it started could end with an error](stop-at-start-ends-in-error.md)
- [Three more gaps that the guards passed over](three-gaps-that-guards-missed.md)
- [Two tenants' batches stopped each other](two-tenants-batches-stop-each-other.md)
- [The SDK stays late on an uplink that is nearly full](sdk-stays-late-on-a-full-uplink.md)
- [An ID that nobody was given a signature for can end as `outcome_unknown`](unsigned-id-ends-in-doubt.md)
- [The Go SDK's calls are late if their fourth party is over about 110 ms away](ratifying-makes-far-calls-late.md)
- [Parties that withhold receipts or shares make calls late](withholding-parties-make-calls-late.md)
- [Two hand-overs in one batch crashed a coordinator](two-hand-overs-crash-coordinator.md)
