# `succession check` allowed the retirement although the successor's second cell had never run

**Found by** a model tester (backups, cells and successions).

**How it showed.** Seven of seven checks passed with every key in one cell.

**Cause.** The check asked only the party of `--config`.

**Fix.** That of [the old epoch's cells](retire-check-ignores-other-cells.md), which covers the successor's too. Step 4 of the guide says to start every cell.

**Test.** `TestTheRetirementCheckNeedsEveryCell` in test/e2e.

State: fixed
