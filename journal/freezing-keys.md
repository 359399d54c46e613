# Parties certify a freeze, and the certificate is the record

**Stands.** The code is in `internal/trust/freeze` and `internal/party/freezes`.

## The problem

Stopping one customer's key took four operators' offline admin keys, and a policy holds only 65,000 disabled keys. A tenant must be able to do it in one call, a million times. Rule 36 said, on paper, that freezes are records which an owner signs and parties merge.

## Flaws in that rule

A model read it against the table of who is trusted, before any code was written.

| Flaw | Mend |
|---|---|
| A signature says who, never when. Once a stolen owner's key is replaced, a party that catches up cannot tell its old records from new forgeries. | Four parties sign each change, by the policies of that moment. |
| Nothing ended a record, so anyone could replay a freeze after its thaw. A thaw that a coordinator held back would end a later freeze of a key that was still frozen. | Every freeze has a new mark, which the owner's tags cover. Its random part keeps a coordinator from getting a thaw for a future one. |
| If the owner chose versions, a thief could thaw at the highest, for good. | Parties certify only the next count. |
| "A freeze can only forbid" overlooked that paths are unlimited, so an owner could fill every party. | Policies bound a group's freezes, which count from when they are certified. |
| An owner could name another group's key, and a mistyped key would stop nothing. | The group is in the table's hash, and parties check that they hold the key. |
| Nothing carried freezes to a successor, and the courier is not trusted. | Old parties end the handover only once every new party has signed for the same table. |
| A rolled-back party, or a new cell, would sign before it had merged. | It first waits for three peers, and for a twin that is ahead. |
| Restoring every party from a backup would thaw everything. | Backups have the records. |

## Flaws in the first code

Another model read the code, and found two ways in which a dishonest coordinator could end a freeze that the SDK had reported as done. Both began with a lie about a key's state, which nobody signed.

| Flaw | Mend |
|---|---|
| It held a thaw back, and later said that the key was never frozen. The new freeze got a low mark and changed nothing. Parties still acknowledged it, since the key was frozen. | A party acknowledges a freeze only if it holds that very mark. |
| It named a future count during a freeze, and showed the resulting mark during a thaw. It thus got tags for a freeze and its thaw, to play once the count had come. | Four parties sign the states. Old signatures do no harm, since marks only rise. |

To have each freeze name the mark before it would need no signatures. But a freeze that was certified and then held back could still beat a later one of the same count.

## Keys came before their freezes

A party waited for a twin only if that twin was ahead when first heard, and only while their link lasted. A successor's cells meet before the freezes are carried, so its second cell could copy the handover's end first, and sign with a frozen key. So could a new cell whose source died between the keys and the freezes. A reading found this, and `TestKeysAreNotCopiedAheadOfTheirFreezes` shows it in the simulator, on six new disks.

Keys now travel with the end of their sender's log, and are taken only once that much is synced. To wait before signing would not do, since a restart forgets what was waited for. A liar that withholds its log holds up only its own keys.

## Options

Only the chosen ones were built.

| Question | Chosen | Rivals |
|---|---|---|
| What proves a freeze to a party that missed it | A certificate, from any one peer | The word of four peers needs no signatures, and its state can be compacted. But a freeze that four parties made, of which one then loses its disk, would never spread. |
| What orders changes | A count, which the caller reads first | The owner's clock saves that read, but a thaw from a fast clock ends freezes that it never saw. |
| How parties merge | Each follows each peer's log, with a saved cursor | Digests of buckets need no cursors. But a batch of 1,000 touches most buckets, so every round would move nearly the whole table. With logs, each record comes seven times. |
| Spends under way | They finish | Abandoning them, as a revocation does, would let one tenant disturb all others many times a second. |
| What a cap on keys counts | The keys of the client's groups | Its own keys. A transcript forgets its client in a succession, and a new secret is a new client. |

## Figures

Two 4-of-7 clusters with 30,000 keys each shared eight cores with the load, on a real disk that other work used too. One had a million frozen paths in the group that signed. They took turns of 5 s at 10,000 signatures a second, 19 turns each in three runs.

| | None frozen | A million frozen |
|---|---|---|
| The parties' CPU for a signature, median of each run | 188, 191, 181 µs | 191, 192, 184 µs |
| Median latency | 23 to 25 ms | 23 to 26 ms |
| p99 of a turn | 36 to 154 ms | 36 to 188 ms |
| The largest party's resident memory | 104 to 167 MiB | 240 to 333 MiB |
| One check (`BenchmarkStops`) | 13 ns | 434 ns |

In the first two runs the slow turns were mostly the frozen cluster's, and we guessed at the garbage collector. The third counted collections and hold-ups. Both clusters had slow turns, each party logged them as waits for the disk, and the frozen one collected less often.

One freeze through the SDK took 14 ms under that load, and at worst 34 ms of 900. A million took 18 to 21 s with no load. Under the load they took 31 s and filled the cores, and signing's p99 was then 163 ms.

### A million keys

Paths are cheap to make, but a million frozen keys must also exist. `TestSigningBesideFrozenKeys` gives one of the two clusters that many, beside the 30,000 that sign. We put the disks in RAM, since their stalls had hidden the p99. The clusters shared 16 cores of a Xeon, and took turns of 4 s at 15,000 a second.

    TMPDIR=/dev/shm go test ./test/e2e -v -run BesideFrozenKeys -peak 15000

| Each turn | 30,000 keys | With a million more, all frozen |
|---|---|---|
| p99, ms | 43.5, 43.5, 43.5, 43.0, 43.5 | 47.1, 45.1, 44.5, 43.0, 44.0 |
| The parties' CPU for a signature, µs | 171, 164, 162, 161, 161 | 214, 173, 169, 165, 167 |

Every call was in time. Making and freezing the keys took 93 s, and the first turn followed at once, so its extra cost is probably the merging of their index. The later 2 to 5% includes whatever holding the keys costs. A time limit ended the run after these turns, before its last step, which tries some of the frozen keys; that step passed with 20,000.

## Left open

- Compaction drops only the records that later ones have outdone. A million freezes of one key each take about 400 MB, and an empty party would verify their signatures for some minutes on one core. That is computed, not measured.
- A backup's index counts its freezes, since a model tester restored one that had lost their file, and a frozen key signed. A lost file of thaws alone is noticed only by comparing with a party, and leaves those keys frozen.

## Reasons, and a key's record

| Question | Chosen | Rivals |
|---|---|---|
| Where a reason is kept | In the change, so the owner's tags and the certificate cover it, and logs, backups and handovers carry it unchanged. The byte that said freeze or thaw has a third value, so a change with no reason has its old bytes and digest. | Only in the audit, where nobody who meets a frozen key can look. A new format of record would have needed two digests. |
| How it is read back | A map beside the table, of freezes that hold, within a quarter of the table's memory | In the state, it would change the digest that a handover compares, and put pointers among millions of entries. A scan of the log takes as long as the owners have made it. |
| Who vouches for it | Nobody: the coordinator shows what most of the four say | Two tries of one freeze may differ in their reasons, and each party keeps the first. Had the four to agree, a reason could stop a thaw. |
| Marking a key's record | Each party adds a bit to its answer, and any one is enough | The gateway could ask for the states, but that is a poll for each group of a page. Had four to agree on the bit, a freeze under way could hide a key. |

The bit costs each party one look in the table for each key shown: 13 ns with no freezes, and 434 with a million. Signing by label does not pay it.
