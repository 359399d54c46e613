# A steady flood of calls for vouchers, or about freezes, shut out signing

**Found by** a model tester, as a lead.

**How it showed.** One caller kept 200 calls under way at a coordinator, which shared three cores with its parties. Of about 250 signatures, these were late or refused:

| The flood | Before | After |
|---|---|---|
| `/v1/vouchers`, 1,000 keys each | 240 | 0 |
| `/v1/frozen`, 1,000 keys each | 229 | 0 |
| `/v1/status` | 8 | 0 |
| One voucher, one key, pages of 1,000 keys, 1,000 labels that exist, the manifest, the stamp, or the signed state | 0 | not run |

**Cause.** Such calls were charged only for memory, and a share of that holds hundreds. Each was decoded, hashed and tagged on a goroutine of its own, and only then put to the parties or refused.

**Fix.** A caller has four turns for each of the methods that put its list of keys to every party. A call of over 4 KiB takes one before it is decoded, and keeps it until it is answered. [Shorter lists](short-lists-flood-stops-signing.md) take one too. A status is encoded in a turn too. A call that waits for 0.4 s gets `retry`. Strangers share their turns.

The status, the signed state and the manifest still count against no `rate_limit`. That is off by default and covers only a gateway's bearers, so it would guard nothing here, and a client that is over it still needs the manifest.

**Cost.** One client has at most 4,000 keys of each kind of call with the parties, at one coordinator.

**Test.** `TestACallersLongListsOfKeysTakeTurns` in `internal/node/apiserver`.

State: fixed
