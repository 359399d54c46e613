# A key that does not exist got `retry` unless the same four parties were up in both of the lowest cells

**Found by** a model that checked changed tests, in the test network.

**How it showed.** Three parties of the first cell are down, and the twin of a fourth in the second. A key that does not exist got `retry`. We had believed that listings went on, but through the second cell they got `retry` too.

**Two causes.** A party of the first cell [calls a key unknown only while its twin in the second says that it makes none](cut-off-cell-calls-key-unknown.md). A party of any other cell needs the word of its twin in the first. Neither has a link to another party of those cells, and here only three operators have both.

| Option | Verdict |
|---|---|
| A party takes its peers' word for their twins | Those three may be the three that lie, which swaps a `retry` for a wrong answer |
| Link all parties of the two cells | Argued: 49 links for 7, and catching up takes every party of another cell for its own operator's |
| Move the check from the parties to the coordinator's heartbeats | Argued: it cures only the first cause, and takes a check on a final answer out of the seeded tests |
| The coordinator asks both cells, after a `retry` | Chosen |

**Fix.** When a question about keys gets `retry`, and both cells can sign, the coordinator puts it to the first cell, and names the two cells that it asks. Each party then speaks only for its own. Whatever the first cell lacks, four whole parties of the second must lack too. Every returned key is on four disks of the second cell, whichever of the two made it, so any four include one that has it. Both answers are newer than the call. All this must end within a second of the call's start, or the first refusal stands.

**A wrong first fix.** It asked the second cell only whether the first still made keys. A model tester then put the first cell back on older disks, cut it from the second, and restarted the coordinator. A returned key got `unknown_key` in 146 of 156 calls, though the second cell had it and had just been asked. Release 0.5.0 said `retry`. A twin's word had carried more than we saw: a party also copies all that its twin lists.

A party believes the coordinator for that one answer, and remembers nothing. A refusal is not signed, so a coordinator that lies could have made it up anyway.

A request to sign carries no approval for a lookup. So while parties are unsure of its key, the coordinator asks in the background whether that ID exists, four at a time at most, and keeps a no for ten seconds, as a party does. It could already learn that by asking for verification shares.

**Tests.** `TestAnUnknownKeyNeedsOnlyTPartiesOfEachCell` and `TestAnEmptySecondCellDeniesNoKey` in `internal/keys`, `TestAKeyIsUnknownOnlyIfBothCellsLackIt` in `internal/coordinator/router`, and `TestAnUnknownKeyIsRefusedWithDifferentPartiesDownInEachCell` in `test/e2e`.

State: fixed
