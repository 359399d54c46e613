# After disks were replaced, `audit find` left signatures out and exited with 0

**Found by** a model tester, who replaced all seven disks by the manual and then searched for a payout that was signed meanwhile.

**Cause.** The manual exported the audit before a wait of hours, so it always threw the journal's end away. `find` and `print` did not notice a journal that began anew.

**Fix.** The manual exports once the party has stopped. Where a history ends and a later run follows, the time since its last export is a lapse. So is the time by which a party's exports begin or end over an hour apart from its cell's. Two lapses at once, or one beside a party with no export, give `uncovered` and status 1.

Failing for any two replaced disks would have failed every later search for good. A mark on an export that the party had stopped would prove nothing, since it may start again.

**Cost.** After all disks are lost, a search fails unless its `--since` and `--until` avoid the lost time. The times are the hosts' word, so clocks that differ can hide an overlap that is shorter than their difference.

**Test.** `TestTwoJournalsThatAreLostAfterTheirLastExportsFailASearchOfThatTime`, and the two tests after it, in `internal/ops/audit`.

State: fixed
