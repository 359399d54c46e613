# Refilling from one peer takes quadratic time, and nothing signs meanwhile

**Found by** a model tester.

**Steps.** Make keys one to a call. Wipe six parties, and start them.

**Result.** On four cores: with 11,390 keys, 19 s each in place of 7. With 36,768, each had spent about 128 s after 200 s, and had only 24,000, gaining about 60 a second. Most calls for `/status` got no answer, links dropped, and every signature got `retry`.

**Cause.** With under four peers that confirm, every copied run stays unconfirmed until the last has come. Refilling parties told each other of each install, and every such message began a pass over all unsettled runs.

**Fix.** Fetching no longer needs that pass. With thousands of runs, the pause between passes grows with their number, so they take a fixed share of the time. A party that is sure of having every key still makes a pass for each message, since news may end that.

Six empty parties and one whole one on three cores, with keys made one to a call, one run each:

| Keys | Until all are whole | CPU of each | For each key |
|---|---|---|---|
| 15,000 | 16 s | 7.1 s | 0.47 ms |
| 30,000 | 32 s | 14.7 s | 0.49 ms |
| 60,000 | 62 s | 29.0 s | 0.48 ms |

**Cost.** At 60,000 runs a party is whole up to 2 s after its last copy. Its memory was [a bug of its own](refill-from-one-peer-outgrows-memory.md).

**Test.** `TestASecondsWorkDoesNotGrowWithTheUnsettledRuns` in `internal/keys/catchup`.

State: fixed
