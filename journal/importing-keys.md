# Importing keys

**Stands.** The code is in `internal/keys/importing`.

## The problem

A custodian with 60,000 keys, already split, had to move every customer's funds to a new address before it could use oncesig. The first draft of rule 35 said: the old holders deal as in a succession, sign with their shares, and the parties take the label as for a new key.

## What reading the draft found

| Flaw | Mend |
|---|---|
| It did not say who may import. With the right to make keys, a stolen token could import keys that it knows under tomorrow's labels. `CreateKeys` would return them with good vouchers. | All seven policies name the import's ID, which hashes the epoch, group, labels and keys. |
| The proof that two runs cannot block a label rests on each party's own fresh dealing. Outsiders' dealings can be replayed, so party 1 could store one run and party 2 another, for good. | Each party gives 32 fresh bytes in place of a dealing, and the transcript covers them. |
| "A key that is held is refused" checks and then acts. Two imports of one key into two groups would both pass, and the lower transcript ID would decide its group. | Sessions and locks hold keys as they hold labels. |
| A run that was stranded in a lost cell can have a key that is then imported again. | The later run's sharing counts. Without that, the test's confirmed key could no longer be looked up. |
| The holder signed its dealing, epoch, group and label, and not the key. Another dealer could replace its own part, and so give the label another key. | The signatures and pads cover the keys and the dealers. |
| "With all n, liars cannot fake a sharing" is true of 4-of-7. In 5-of-7 the three honest shares fit any public key. | The signatures prove that each constant term is known, for any shape. |
| A threshold of one is a whole key, and a key could have a part of small order. | Parties demand two dealers, and compare the key with the canonical encoding of the sum. |
| Refusing held keys makes a killed import unrepeatable, and a trial of ten keys blocks the full list. | A transcript may take any subset of a lot. |
| No certified transcript says what each outsider's share is, so a wrong one had no culprit. | Each file has a hash of every dealer's verifying shares, and the command names whom the others contradict. |

Some things have no mend, and the manual says so. The old holders can sign for ever, also with children that are derived later. No party can see that an imported key is related to another. Whoever deals a key knows its shares, and so learns one combination of each nonce pair spent on it; pairs are independent and used once, so we see no harm in that.

Our first order of two sharings took the later, whatever its standing. If two cells in turn each stranded an import of one key, and the earlier was confirmed, the later then took the key into its own group. Now two runs that give one key two labels are rivals, just as two that give one label two keys, so ballots and locks settle both.

## Options

| Choice | Rival | Why (argued) |
|---|---|---|
| Operators allow one list | A client's right to import into a group | The right would stand until seven operators remembered to remove it, and one stolen secret could use it. |
| A new call, `ImportKeys` | A field in `CreateKeys` | An older gateway would ignore the field, and give the labels fresh keys for good. |
| The run that makes keys, with other dealings | The succession's courier | That one takes no lock on a label, and needs a coordinator's secret. |
| Holders weight their shares, so they agree on who deals | Parties weight any t dealings | That costs each party 16 more multiplications for a key. |
| A dry run of every lot comes first | Stop at the first bad lot | Only a party can see that its ciphertext is wrong. The dry run doubles the checking and the traffic, and a bad dealing then imports nothing. |
| Each call lists the digests of all lots | A Merkle proof | The list takes at most 64 KB of a call's 512, and limits an import to 100,000 keys. |

## Measured

`go test ./test/e2e -run ImportedKeysSign -keys 60000 -v`, once, on 16 cores that other work kept at a load of about 100. `@noble/curves` split the keys.

| 60,000 keys | All the holders deal, in turn | `keys import`, with its dry run |
|---|---|---|
| 4-of-7 | 3.7 s | 10.4 s |
| 2-of-3 | 2.1 s | 10.5 s |

All 120,000 then signed with parties 1 to 4, again with parties 4 to 7 after all seven were wiped and one restored, and again after a succession to 3-of-5. The drill passed again once keys had moved to the disk. At a load of about 60, dealing and importing then took 29 s for 4-of-7, and 9 s for 2-of-3.

The Zcash Foundation's crate could not be fetched, so it was not run. The field names come from its `serde_tests.rs`. We put the shares of its published DKG vector into packages of that shape, converted them with the manual's command, imported the key and signed with it. The first such command ran `jq` once for each key, at 36 ms, which would have been 36 minutes for 60,000.
