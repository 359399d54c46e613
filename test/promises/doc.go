// Promises runs a dev cluster under load and faults, or visits a remote one,
// records what its clients sent and got, and checks the record against what the
// documents promise. It uses only what a user or an operator can.
//
// # Decks
//
// A deck is a set of faults of one kind. -decks chooses which are played.
//
//   - nodes: Kill, pause, restore, wipe and fork nodes.
//   - network: Cut and delay links.
//   - operator: Fill, damage and swap disks, revoke clients, and restore backups and old policies.
//   - stops: Stop nodes as planned, freeze them, and leave them alive but slow.
//   - custody: Crash coordinators and then signers, while the SDK holds signatures that are not yet
//     stored.
//   - room: Give the parties too little room for their results. Each fault lasts three minutes.
//   - cells: Run three cells, which stall, leave, come back and are replaced. This deck cannot be
//     combined with another.
//
// A seed fixes the faults but not their timing, so one pass is one sample. When a check fails, the
// report says when and through which coordinator, and which faults were in force. The checker then
// exits with 1 and keeps its record. -record FILE judges that again, and -trace prints chosen calls
// from it.
//
// # A cluster on other machines
//
// For distance, loss, power cuts and slow disks, run the cluster on machines of its own, and make the
// faults from outside.
//
//  1. At each site, run the checker with -urls (see -help). It records that site's clients until
//     -duration is up or it gets SIGUSR1. JSON calls to another site are not timed.
//  2. Judge each record with -record FILE -fault-log LOG.
//  3. Check each party's audit exports for a reused nonce with -exports.
//
// You write the log, with one line for each fault. A line gives the kind of fault, the nodes, the Unix
// times of its start and end, and the uncertainty of those times: severed p1,c1/p2,p3 1800000000
// 1800000012 0.5. The kinds are killed, stopped (as planned), paused, restored, forked, dragged (a
// slow disk), limping (a slow machine) and severed.
//
// # The checks
//
// Service is owed to a request if its coordinator and four parties were sound from 3 s before it until
// its answer. A calm is such a time without fault or stall.
//
//   - valid, fresh-r: Every signature verifies, and has its own R
//   - one-signature, one-message: An ID gives one signature, for one key and message
//   - lookup-never-signs: A lookup or a cancel never signs
//   - never-signed, cancel-final, cancel-answers: After a cancel no new signature is made, and after
//     never_signed none is ever shown
//   - final-stays: No later answer takes back cancelled or id_conflict, nor outcome_unknown or
//     message_dropped unless a host had hidden a fork, a disk or a removed cell
//   - nonce-once: The exports of all disks, lost and cloned ones too, show no nonce used twice
//   - needs-four, needs-seven: Signing takes four parties, and a new key all seven
//   - stale-waits: A party on an old disk waits for its peers
//   - policy, revocation, disabled-shown: A disabled key or child, or a revoked client, stops, and an
//     old policy does not revive it
//   - derived, idempotency-key, labels, batch, transit: Each way of asking gets its documented answer
//   - retention: After message_dropped, the request still gets its signature
//   - no-leak: No disk, log, admin page or export shows a secret or message
//   - one-key, keys-kept, key-order: A label has one key, which is never lost; listings are in order
//   - results-kept, open-id-signs: A final answer about a signed ID gives its signature, whichever
//     parties are down. With no fault in play, a young ID is signed.
//   - restart-denies-none: A coordinator that has just started denies no stored signature
//   - moves-freely: No failure of coordinators leaves an SDK call in doubt
//   - stamp-lasts, room-ends-aloud: Parties that are short of room close no stamp. They raise the alarm,
//     and then refuse new IDs with the cause, but no signed one.
//   - results-outlive, stamp-closes: Stamps close, and every returned signature is still given, unless
//     docs/use/request-ids.md allows its loss
//   - every-cell: Every cell finds every confirmed label, and signs with its key
//   - refusal-form, refusal-true, bad-input, stamp-given: Refusals are well formed and true; answers
//     carry the stamp
//   - sdk-persists, settles, no-hang: The SDK retries until its deadline, and every call is answered.
//     On a healed cluster retrying ends, or is in doubt only until the stamp closes.
//   - job-ends, job-once: SignJob and CancelJob end, and give a job one outcome, which its IDs bear
//     out
//   - alarm-due, alarm-true, audit: Rollbacks, forks and bad disks are reported; crashes are not
//   - heals, commands: The cluster recovers unaided, and operators' commands work under load
//   - one-second: An answer comes within a second
//   - 250-ms, sdk-250-ms, repeats-250-ms, slow-disk: In every 10 s, and while disks are slow, 99% of
//     the calls owed service finish within 250 ms
//   - retries-250-ms, sdk-retries-250-ms: So do retries, through JSON and through the SDK, while nodes
//     fail too
//   - races-250-ms, abandoned-250-ms: So do calls that race for one new ID, and lookups of a request
//     that its caller gave up
//   - recovery, ready-true: Service is back within 3 s of the fourth party, and /readyz says so truly
//   - rarely-unknown: Under 1 in 10,000 new IDs owed service ends in doubt or as outcome_unknown
//   - unheard-true: With no fault in play, doubt calls no party unheard
//   - job-in-time: A job ends within its patience and three calls, while it is owed service by any
//     four parties
//   - keys-found: Four parties suffice to find and list keys
//   - gentle-restart: A restart by the guide fails no request
//
// The checks from one-second on need a quiet machine; -timed=false leaves them out. A slow machine
// excuses nothing in those checks, unless the checker slowed it on purpose. The gate plays its decks
// untimed.
package main
