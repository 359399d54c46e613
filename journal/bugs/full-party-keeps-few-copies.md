# A party whose room is full keeps only a sixteenth of it for copies

**Found by** a model, reading the rules for a full disk. It shows in two ways, both so far only in tests of the store and the copier.

- Once every holder's disk has been replaced, only copies of a signature are left. Any client that then fills the room evicts those beyond the sixteenth, and a retry gets `outcome_unknown` before the retention is over.
- A full party that is back from a long outage leaves fresh copies out, and keeps results of its own that its peers have let expire, since retention counts running time. The fresh signatures have one holder fewer.

The party raises `short_retention`, and `--safe-to-restart` lets no other disk go.

**Cause.** A copy has no key, message or client, so nothing can verify it until a caller brings its request. Its age is its sender's word.

**Mended.** Copies within their sixteenth also went, if they were older than the party's own results. They [no longer do](flood-shortens-retention.md).

**No rule for eviction can fix the rest.** True copies beside a flood, and a liar's made-up rows beside an honest client's peak, are the same bytes and messages. Any room that a rule gives the first, one lying party can take from true signatures at all its peers, with no disk lost. Peers' agreement proves nothing, since honest ones pass a liar's rows on. Their lack of a result does not show that it has expired, since their disks may be new. To refuse work in place of evicting would let the liar stop all signing.

A fix needs copies that can be verified: each with its key, its message and its signers' word on the ID and client. That is [a stored format several times the size](lookup-by-id-needs-four-copies.md), and is not built.

**Test**, expected to fail: `TestAFloodEvictsNoCopy` and `TestAFullPartyPrefersFreshCopiesToItsOldestResults` in `internal/party/copying`. `TestThreePeersThatLieOrStallCostNoRow` has the liar.

State: open
