# Hundreds of the successor's keys keep part of a freeze from the old epoch

**Found by** a model tester, on real processes.

The successor is down, and old and new keys alternate in `keys freeze --keys`. It gets `retry`, and 476 of 1,000 old keys signed after each of six runs. One plain `/v1/freeze` left about 150 of 250, though its repeats make progress. It depends on speed: on busy cores, one run with 1,000 and one with 100 held.

**Cause**, by reading. [Halving](one-new-key-keeps-freeze-from-old-epoch.md) takes about two calls for each key, and stops at the timeout. Each repeat of the command goes in the same order. The Python package has a like limit, which was not tried.

**Fix.** Each party that refuses says which of the keys it lacks. The coordinator ends its refusal with a bit for each target that fewer than four parties have, and the gateway, the SDK and both packages send the others first, in one call. Halving remains for a refusal with no bits, as an older gateway's is. The same mends a list with hundreds of mistyped keys.

Shuffling would only have let repeats make progress. The bits are in the message, as the words that begin the halving are, since that passes unchanged through every layer.

**Cost.** A field between nodes, and up to 250 digits in a message.

**Test.** `TestHundredsOfNewKeysKeepNoFreezeFromTheOldEpoch` in `test/e2e`, `TestARefusalNamesTheKeysThatTooFewPartiesHave` in `internal/coordinator/freezing`, and a case of `TestEveryClientDoesSoForBitcoin` in `test/interop`.

State: fixed
