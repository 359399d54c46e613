# Finding who signed

**Stands.** The code is in `internal/ops/audit/rows`.

## The problem

The audit could prove that no nonce was used twice, but "who signed this?" took `audit print` and `jq`. A signature appeared once for each signer and each attempt, and a derived address could not be searched for at all, since journals name a child by parent and path. Nothing recorded who had made a key, or what a policy had said.

## Searching

| Choice | Rival | Why |
|---|---|---|
| Search the signed exports, offline | Ask the parties, or keep an index | Argued: parties delete what they have exported, and an index is one more thing to trust. |
| Read each export once, several at a time, and keep only what matches | Reuse `audit print`, which reads each twice, in turn | Argued. The price is that a branch which begins inside another export's span is left for `audit verify` to find. |
| One row for a request ID, client, key, path and message | One for each attempt | A hedge would look like a second signature. |
| A row stays if any one signer released a share, or may have | Drop it if one signer withheld | One lying party could then hide a signature. The row says `possible`. |
| Derive a batch's children together | One at a time, behind a cache | The first version took 6.8 s for the search by address below, on busy cores. A cache is no help when every child differs. |

`go test ./internal/ops/audit -run xx -bench Find` on 8 quiet cores, over four compressed exports of 100,000 signatures, each by another child:

| Search | Time |
|---|---|
| By message | 75 ms |
| By derived address | 520 ms |
| Every row, as CSV | 1.7 s |

At that pace, an hour of the peak takes 80 s by message, with one core for each signer's exports. Give the search only the exports of the days in question.

## Events

An export of keys was first recorded as one line of text in a group of its own. That cannot be searched by key, and a group for each would not keep up with keys that are made one at a time. A group now has a list of events, each with its keys.

- **Making a key does not wait for its record.** Waiting would let one party's journal volume stop all new keys. All seven record the run as they store it, a whole round before the client hears, and again if it must be finished after a crash.
- **Every party notes every operator's policy versions, and only its own party lists what changed.** With only the first, nobody could say what was allowed. With only the second, an operator could hide a change. With full detail everywhere, one operator could push the others' records off their disks by signing 2 MB policies.
- **A restart records nothing,** so it does not lengthen a journal. A party with a wiped disk does record the policies again, so its exports show `branched` at once, where they used to show `rolled-back` until it signed.

A wrong guess: an event first held 1,000 keys, and the reader refuses lines over 4 KB, so the first export that had one was a `bad-export`. Events now hold 100 keys, and a line may have 512 KB.
