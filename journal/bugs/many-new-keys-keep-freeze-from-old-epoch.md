# Hundreds of the successor's keys keep part of a freeze from the old epoch

**Found by** a model tester, on real processes.

The successor is down, and old and new keys alternate in `keys freeze --keys`. It gets `retry`, and 476 of 1,000 old keys signed after each of six runs. One plain `/v1/freeze` left about 150 of 250, though its repeats make progress. It depends on speed: on busy cores, one run with 1,000 and one with 100 held.

**Cause**, by reading. [Halving](one-new-key-keeps-freeze-from-old-epoch.md) takes about two calls for each key, and stops at the timeout. Each repeat of the command goes in the same order. The Python package has a like limit, which was not tried.

**Left to try.** Have the old epoch say which keys it lacks, which changes a message between nodes. Shuffling would only let repeats make progress.

**Test.** `test/open/testdata/campaign/many-new-keys-keep-freeze-from-old-epoch.mjs`.

State: open
