# The spend journal and the audit

**Stands in part.** The hash chain and its audit are in `internal/party/journal` and `internal/ops/audit`. Groups are now committed by [one log](one-log.md), together with the results.

## The problem

Rule 10 puts a sync between every spend and its receipt. One sync takes about 160 us on this machine and milliseconds on
many others, so one for each signature caps a party far below 30,000 a second. The journal also has two readers who draw
conclusions from it: peers, who call a shorter journal a rollback, and auditors, who call two histories a fork. No safety
rule depends on it, so the hard part is not losing nothing but never accusing a host that only crashed.

## Group commit

Whatever arrives during one write goes into the next, as one sealed page, one write and one sync. There is no timer.
`BenchmarkGroup`, on a 32-core Xeon with V = 49 us:

| Items in a group | tmpfs (the CPU's part), a group | an item | ext4 with its sync, a group |
|---|---|---|---|
| 1 | 4.0 us | 4.0 us | 159 us |
| 32 | 13.2 us | 0.41 us | 252 us |
| 1,000 | 287 us | 0.29 us | 555 us |

The aim of 0.3 us an item is met only by large groups. An item takes about 130 bytes, which are hashed twice: for the
seal and for the chain. Chaining on the seal's tag would save one pass (about 0.09 us at the measured 1.4 GB/s), but
then only the party could recompute the chain. We kept the second pass so that an auditor can.

A release is known only after the receipts are in. Syncing it before the shares leave would put a second sync on every
request, so it rides with the next group, or goes alone after half a second. A crash can therefore lose it, and an
export says "unrecorded" for such a share, which an auditor must count as possibly released.

## Accidents that look like attacks

These were found by reasoning while designing the chain. `TestNoAccidentShortensOrBranchesTheChain` mixes all but the
last at random.

| Accident | What it would look like | What prevents it |
|---|---|---|
| A sync fails, but the page reached the disk; the journal carries on from the last good group | two groups with one parent: a fork | the failed group is written again, byte for byte, before any other |
| Killed between write and sync; the next run reads the page from the cache and announces its length; then the power fails | a rollback | start-up syncs the last segment before it believes it |
| A torn write, and then more writes after it | offsets that no longer match the seals | a segment is never written after a failure or a restart |
| The quota deletes every segment | length zero | it runs only after a good write, and spares that segment |
| A live export reads a page that is not yet synced; then the power fails | a fork, against that export | the exporter syncs each file after noting its size |

The first design for a failed write was to mark the lost group as void in its successor. That needs a rule in the
verifier which a real fork could hide behind. Repeating the group needs none, and doubles as the probe that tells when a
full disk has room again. The repeat replaces a whole file, because appending would leave an empty file behind at each
try.

One accident cannot be told from an attack: damage to the very last group shortens the journal exactly as truncation
does, and is reported as a rollback.

## Catching one party's rollback from its co-signers

The first idea was "party 2 released for a claim, so party 1 must have it". That accuses party 1 whenever its export is
merely older than party 2's. Ordering the two by a later claim that both have fails too, since two members may journal
claims in different orders. So a release records the journal length in each signer's receipt, which is the claim's exact
place in that signer's journal. Another claim in that place is a finding. An export that stops short of it is unproven.

An unsynced receipt has no length, and binds its party to nothing. Since a signer may then lack the record altogether,
each record names every signer's block, and the verifier stands in a co-signer's record for a missing one. Reuse found
that way is only unproven: one lying journal could otherwise accuse anybody.

## Ordering exports without a clock

The verifier called an export a rollback if it was shorter and, by the clock, later. One export made with the clock an hour
fast then accused an honest party, and `--dir` took that file for the newest ever after.

| Option | Result |
|---|---|
| Believe only `--after` | Two whole exports, before and after all seven are restored, no longer give a finding. |
| Each export names the last one, from a file on the disk | A crash between the export and that file looks like a fork. |
| **Each export first takes a number from the disk** | A restored disk repeats a number, and an honest one never does. |

The count was first kept in `journal/`. A test that restores a disk from before its first claim showed that the directory
may not exist, and an exporter run as root must not make it.

## Exports

The exporter is a separate process that reads the files. A feed from the running party would need a queue, and a stalled
reader would then either stall signing or lose records; here the only coupling is the quota, and outrunning the reader
shows as a gap.

Exports are JSON Lines with one self-contained line for each request, because auditors have `grep` and `jq`. That costs
437 bytes a share against the journal's 134. `BenchmarkAudit` exports 100,000 shares in 0.77 s on one core, and verifies
100,000 signatures from four parties' exports in 0.96 s, reading the files in parallel. The verifier keeps two 16-byte
fingerprints for each request, once for all its signers, and goes back to the file for the text of a finding.

Seven such exports came to about 1,700 bytes a signature. Compressing the lines was not tried, because it cannot reach 300:
key and message hash are 64 random bytes a share, 256 a signature, and gzip's window seldom holds a key twice. So `--compress`
packs the groups first. A key, stamp or lane is spelled once and numbered after that, and the chain's hashes, which the verifier
recomputes anyway, are left out. gzip then takes what repeats in names. On `example-peak` that is 166 bytes a signature, and
259 with UUID names. Exporting 600,000 shares took 1.7 s, and verifying all seven 1.4 s.

The same numbering within a group shrank the journal from 125 bytes a share to 85. Numbering keys across a whole segment
would save some 25 more, but one damaged page would then cost the rest of its file. Lines stay the default, for the scripts
that read them.
