# Operators deal an export, and running parties never do

**Stands.** The code is in `internal/keys/export`.

## The problem

A custodian would not move in without a way to leave. A succession hands over every key, and only to another oncesig cluster. Rule 35 described an export on paper: an order that is signed as a successor is, a dealing as in rule 22, and disabling "once every receiver has signed that its share checks".

## Flaws in that rule

A model read it against the table of who is trusted, before any code was written.

| Flaw | Mend | Test |
|---|---|---|
| A dealer that deals twice, after a rerun, a rollback or on purpose, can leave the receivers on different polynomials. Every share checks, all sign, the key is disabled here, and nobody can sign there. | A receipt covers a hash of all the dealings, and all receipts must agree. It is signed only after the shares are synced. | `TestADealerThatDealsTwiceCannotLoseTheKeys` |
| Rule 22's receivers check against the old transcript, which has up to 999 other keys with their labels and encrypted shares. | Each dealer signs the old commitments of the ordered keys alone. All t must agree, and one of them is honest. The commitments are in the dealing's context, so two sharings of a key never share pads. | `TestExportersMustAgreeOnTheOldSharing` |
| One dealing gives a threshold of receivers that dealer's share. Three dealings under one order and one under another add up to the key. | Nobody deals before the order has every signature. The order names its t dealers, so there is one dealer set. | `TestNobodyDealsBeforeEveryoneHasSigned` |
| The order named no epoch. | Its ID covers the epoch, and every dealing and receipt is bound to that ID. | `TestAnOrderCountsOnlyInItsEpoch` |
| Nobody can read 60,000 IDs, so a drafter could slip another tenant's key in. | The order has each key's group and label, and each dealer checks them against its transcript. | `TestOnlyStoredKeysLeaveAndUnderTheirOwnNames` |
| A threshold of two means nothing if two cards are one holder's, or are two broken parties' own. | No card may repeat a key of another, or of any epoch. Beyond that only people can tell, so each signer gives the order's ID, and an operator its word for a weaker shape. | `TestNoOrderGivesOneHolderAKey` |
| "A derived key never leaves alone" hid the converse: a parent takes every child along. | `show` and `sign` say so. | |

## Who deals

All three were argued, and only the last was built.

| Option | For | Against |
|---|---|---|
| Running parties, with a courier, as in a succession | No step on a party's host | A signed order becomes a standing right for any coordinator to draw dealings. It needs new messages, and work in the process that signs. |
| An offline command, from a backup | The least code | No alarm and no audit record, which rule 21 demands |
| The operator's command, from the party's disk, once the running party has recorded it | No message makes a party deal, and no coordinator takes part. The party gains 40 lines. | The party does not enforce the record. |

That last cost is none: whoever can sign an order has the party's secret, and with a copy of a disk needs no running party in any design.

Receivers use `party init` for their cards, so there is no new kind of secret, and they sign with the same command as operators. The dealing is the succession's own `Bequeath`, with the order's ID in place of the successor's. That limits an order to nine receivers.

## Figures

These are from one run of `go test ./test/e2e -run TestExportedKeys -v -export-keys 60000`, on a machine that was busy with other tests. The receivers were 2-of-3.

| Step, for one participant | 5 keys | 60,000 keys |
|---|---|---|
| `sign` | 20 ms | 0.4 to 0.8 s |
| `deal` | 35 ms | 1.5 to 1.9 s |
| `receive` | 30 ms | 2.8 to 3.2 s |
| `finish` | 20 ms | 0.35 s |

Each step uses one core. People take far longer than that to pass the files on, so nothing was made parallel. The search for whole keys found none of the 60,000 in any file. `@noble/curves` signed with every key of an export of 5,000. It took 79 ms for each, so it was not run on all 60,000.
