# Delete nothing that was confirmed: a full party refuses

**Stands.** This is rule 42. It replaces [debts](debts-for-room.md), [paying for room](paying-for-room.md) and [closing stamps for room](full-results.md). [The old design](nothing-deleted-for-room.patch) is a patch for the commit that added this page.

## The problem

Four designs in turn chose whose signatures go when a disk fills, and testers found a loser in each. The last one lost signatures to [refused requests](bugs/refused-requests-delete-others-signatures.md), to [a shrinking room](bugs/shrinking-room-deletes-small-client.md), to [a like ID](bugs/clients-with-like-ids-share-one-account.md) and to [a newcomer](bugs/newcomer-calls-in-a-debt.md). It also [deleted audit records that nobody had exported](bugs/unexported-audit-is-deleted.md). Each fault was a wrong guess about who had caused a shortage. A wrong guess is harmless only if all that it decides is a refusal.

## Both designs on a full disk

Seven real parties on four shared cores each had an 8 MiB volume, `stamp_life` 30 s and no exports. For 100 s, five clients sent batches of 1, 2, 5, 15 and 60 about ten times a second, and a sixth sent 100 for a key that does not exist. At 75 s another program took 256 KiB. Then every signed request was repeated. Each design ran once, with the helpers of `test/access/full_linux_test.go`.

| | Debts (0.8.0) | Refusing |
|---|---|---|
| Signatures given | 58,294 | 19,824 |
| Of those, lost | 26,940: 3,120 of the second largest client's, and 23,820 of the largest's | 0 |
| Unexported audit deleted, in all | 31.8 MB | 0 |
| Refused | The largest client, 101 batches | Every client, from 29 s on |
| Refusals that took over 250 ms | 0 | 0 of 3,356 |

`TestFiveClientsFillTheDisksAndLoseNothing` adds kills and a new disk. In one run the alarm came 11 s before the first refusal, half of the refusals took 7 ms and the slowest 55 ms. Signing resumed 27 ms after the last export, 297 ms after the volumes grew, and 530 ms after a start with a lower `retention`. The test's first form did not show that the export was the cause, since a restart just before it had forgotten the coordinator's charge. A model reviewer saw that.

## What it costs

- **A disk that is too small, or whose audit nobody exports, stops signing.** The manual's 350 GB for the peak has about two hours to spare for an export that fails, by arithmetic.
- **A flood keeps its room** for the retention. It leaves 3% to the others, and a client that is larger than the flood is refused first.
- **Refused requests are charged to their coordinator,** since a party cannot charge a client whose tag it has not verified. At first one client with a wrong key thereby stopped its coordinator for all, as in the table. Now a coordinator asks the parties first, which records nothing, while a client has had 256 more refusals than signatures. Such a client's calls take a trip more.
- **A party with a smaller disk than its peers'** fills with what they sign, and then stands aside.
- `oncesig dev` keeps signatures for an hour, so its quota holds 10,000 a second. The harness keeps them for 15 minutes.

## Options

| Option | Verdict |
|---|---|
| Mend the debts again | A five-line patch ended the newcomer's case alone. Three other faults needed three more guesses. |
| Delete unexported audit before signing would stop | Nothing can replace those records. An operator who prefers that sets `journal_quota`. |
| Refuse a client that holds 32 times the free room | Built first. Three equal floods left a third as much, and with them 30 small clients were refused too. So each other client now counts, up to the size of the one that is weighed. Any number of floods then stop at the same point as one. |
| A multiple of 8 or 16 | By a model, 8 refuses a lone client on the manual's disk, and 16 lets a second client stop it after 85 minutes. |
| Charge copies to their tags | A peer can forge those. Copies now count as nobody's, which took three bytes off each on the wire. A refilled party refuses a flood later than its peers do. |
| Whole client IDs in the pages | It changes three formats, and a collision now costs only a refusal. `policy add-client` refuses one. |
| Alarm on the net growth of the last minute | Not built: files expire in lumps, so a steady disk would seem to grow. The forecast adds what will expire within its six hours to what is free. |

## A wrong guess

A party that is full is not ready, and that seemed enough for a prompt refusal. But its seats still say that a new name is vacant, so the coordinator went round between asking and looking for a lane. Each call took 600 ms, and ended with "too few parties are ready". The first test on real processes passed, since it waited for only one refusal with the cause. The comparison above showed it. Beats now say that a party is full, and its seats then count as unable to sign.
