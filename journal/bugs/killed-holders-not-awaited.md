# `outcome_unknown` came at once while a signature's only holders were restarting

**Found by** reading, as a lead. The simulator then showed it in three ways.

**How it showed.** Two parties had a returned signature of a closed stamp, and a repeat got `outcome_unknown` without the stated wait.

| What happened | Cause | Fix |
|---|---|---|
| Both were killed. | A process that had ended was not awaited. That is right for its seat, and wrong for its disk. | Its disk is awaited for 30 s. |
| The coordinator was cut off for over 30 s, or all parties were down, and those two were the last to return. | That time counted towards each party's 30 s. | The wait begins again once four parties are in reach. |
| Their reads failed once. Minutes before, they had failed for 30 s, for another ID under that stamp. | A party's used-up wait was remembered for ten minutes. | It is forgotten 30 s after its last failure. |

A long gap between two questions still counts as 5 s of an ID's own wait. That takes seven questions in a row which all meet parties that cannot look, and without it a caller that asks seldom would never get an answer.

**Cost.** For 30 s after two or more parties stop, an ID that has no signature in reach gets `retry` in place of `outcome_unknown`. That spares IDs whose stamp is known not to seat those parties, and those of which four open seats show no complete attempt.

**Since then** these waits are gone, as [only proofs are final](../only-proofs-are-final.md). Each had only moved the fault to a longer absence.

**Tests.** `TestHoldersAreAwaitedHoweverLongTheyAreAway` and `TestHoldersThatAreTheLastBackAfterAnOutageAreAwaited` in `internal/testing/sim`.

State: fixed
