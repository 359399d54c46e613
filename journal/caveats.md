# The manual's caveats, and why some stay

**Stands.**

A model's reading of the manual at 4d75b8c5 found 30 places where documents disagreed or promised less than was asked, and 50 groups of caveats that excuse a wrong result, a loss or a leak under default settings. The disagreements were mended. This page sorts the caveats. Its reasons are argued, unless they link to a test.

## Fixed, and gone from the manual

| The caveat | Page |
|---|---|
| Vault's API signs a retry anew | [transit-retry-signs-again](bugs/transit-retry-signs-again.md) |
| A worker signs in a wrongly listed gateway's store | [unpinned-worker-signs-in-another-store](bugs/unpinned-worker-signs-in-another-store.md) |
| A job store forgets after a failover, a restore or damage | [failover](bugs/job-lost-by-asynchronous-failover.md), [restore](bugs/restored-job-store-signs-again.md), [damage](job-file.md) |
| A cloned caller, or a race with a cloned party, gives two signatures | [ratifying](ratifying.md) |
| One broken signer causes `never_signed` | [lying-signer-denies-signature](bugs/lying-signer-denies-signature.md) |
| A flood deletes other clients' signatures | [flood-shortens-retention](bugs/flood-shortens-retention.md) |
| An unmounted volume passes for a new disk | [unnoted-volume-passes-for-new](bugs/unnoted-volume-passes-for-new.md) |
| Damage shows only when a record is read | [silent-damage-uses-up-copies](bugs/silent-damage-uses-up-copies.md) |
| Rollbacks, a cut or liars hide a key | [four](bugs/rolled-back-quorum-calls-key-unknown.md), [seven](bugs/rollback-of-all-goes-unseen.md), [a cut](bugs/cut-off-cell-lists-too-few.md), [liars](bugs/liar-hides-key-after-failover.md) |
| An old backup gives a label a second key | [old-restore-passes-for-latest](bugs/old-restore-passes-for-latest.md) |
| An export passes over a rotten backup | [export-passes-rotten-backup](bugs/export-passes-rotten-backup.md) |
| Any user of the host drains the party | [any-user-drains-a-party](bugs/any-user-drains-a-party.md) |
| `status` and `audit verify` exit with 0 regardless | [status](bugs/status-exits-with-zero.md), [audit](bugs/find-misses-gap-after-new-disks.md) |

What is left of any of these is among the [known issues](../docs/guarantees.md#known-issues).

## The caller or the operator asks for it

| The caveat | Why it stays |
|---|---|
| A call with no job or ID is signed anew; so is one under a shortened ID, or a pruned job | Nothing tells it from a new request. To refuse unnamed calls would stop `crypto.Signer` and TLS, which never repeat one. |
| Replacing an ID in doubt can leave two signatures of one message | The other choice is to wait for a party that may never return ([only proofs are final](only-proofs-are-final.md)). A job gives out only one of the two. |
| A `+` in a query is a space | That is the standard encoding, and 0.6.0's TypeScript package sends spaces so. |
| A job's name stays bound after a refusal | The parties may have signed before one of them refused. |
| Any owner thaws any freeze; revoking an approver as a client leaves its approvals | Each is a right of its own in the policy, with its own command. An approver need not be a client at all. |
| `keys create --labels` cannot know every heading | Any text may be a label. |
| `--offline` skips checks | It is for when no party answers. |
| A retirement gives up keys that the successor lacks | `succession check` [fails for those](bugs/retire-check-passes-without-a-key.md). |

## No node can know, or the requirements rule the fix out

| The caveat | Why it stays |
|---|---|
| A cloned party on each side of a split, or a broken one, gives two signatures | Two lanes of four share one party, and any four must sign ([the model](bugs/clone-and-split-sign-twice.md)). |
| A dishonest coordinator gets two signatures of one message | It may abandon an attempt whose shares it has, since an honest one must be able to hedge ([request IDs](request-ids.md)). |
| A removed cell that still runs contradicts `outcome_unknown` | [cancel-in-removed-cell-then-signed](bugs/cancel-in-removed-cell-then-signed.md) |
| A hidden disk or fork brings a signature back | The running parties cannot know of it. The ID still has one signature. |
| A request under way is signed after a freeze | Its shares may have left before the freeze came. |
| Four hosts undo a revocation or a freeze; under four operators revoke nothing | Four parties that have never heard of it are a lane ([revocation](revocation.md)). |
| With every disk lost, what is newer than the backup is gone; two lost journals leave a gap in the audit | The data exists nowhere. Both losses are reported. |
| A signature goes after its retention, or with both its disks | That is what is promised ([stored before given](stored-before-given.md)). |
| Stale `first-start` files on seven empty disks | They are the operators' word that the cluster is new ([empty disks](empty-disks.md)). A coordinator with a note still refuses. |
| An old epoch, or an import's old holders, can sign; an export cannot be undone | They hold shares. |
| Whoever reads a secret or a party's memory holds its shares | There is no enclave ([sealing](sealed-secret.md)). |
| A memory clone's TLS records can be read | [clone-repeats-tls-nonces](bugs/clone-repeats-tls-nonces.md) |
| A stolen admin key | [stolen-admin-key-or-old-manifest](bugs/stolen-admin-key-or-old-manifest.md) |
| A caller with a token trusts its gateway | The gateway holds its secret. |
| One child's private key reveals its parent's | That is so of any additive tweak ([derived keys](derived-keys.md)). No machine has one, short of an export. |
| `--safe-to-restart` takes no lock | [Drains at once lost nothing](bugs/two-leads-on-guards.md). |

## Possible, and not done

| The caveat | Option | Why not |
|---|---|---|
| A client that guesses another's request ID can bind or cancel it | Make the client part of the name | A client's secret could then not be replaced between tries, and every stored result would need a new name. The victim gets a refusal, never a wrong signature. |
| Signatures of 0.5.0 are not copied to a new disk | Migrate them | They expire a day after the upgrade. |
| An unfinished restore outside the lowest cell does not stop the making of keys | Pass the mark between cells | Not tried. The command has failed by then, and a coordinator with a note refuses. |
| A party does not see a user's disk quota | Ask the kernel | It raises `disk_failing` and signs nothing, so no signature is lost. |
| Audit records that were never exported go once they fill half the room, and Kubernetes schedules no export | Stop signing instead | Any four parties must sign. `export_overdue` comes first, and the next export fails. |
| Listings do not mark frozen keys | A further field | It is a feature. `/v1/frozen` answers that. |
