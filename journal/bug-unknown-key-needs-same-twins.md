# A key that does not exist gets `retry` unless the same four parties are up in both of the lowest cells

**Found by** a model that checked changed tests, in the test network.

**How it shows.** Three parties of the first cell are down, and the twin of a fourth in the second. A key that does not exist gets `retry`. Keys that exist are found and listed, and sign.

**Cause.** A party [calls a key unknown only while its twin in the second cell says that it makes none](bug-cut-off-cell-calls-key-unknown.md), and it has no link to any other party of that cell. Here only three operators have both.

**Why it is open.** A party could take its peers' word for their twins. But those three may be the three that lie, and could then hide a key that the second cell has made, so that would swap a `retry` for a wrong answer. The second cell's other parties could settle it, and only the coordinator reaches them. It would have to ask them before each such answer, to lookups and to requests to sign, and its machines for the two cells share nothing. That was not built.

**Test**, expected to fail: `TestAnUnknownKeyNeedsOnlyTPartiesOfEachCell` in `internal/keys`.

State: open
