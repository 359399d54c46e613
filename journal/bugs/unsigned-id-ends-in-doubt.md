# An ID that nobody was given a signature for can end as `outcome_unknown`

**Found by** the harness, in runs with restarts and power cuts.

There are two ways to it. Such an ID is [in doubt](../only-proofs-are-final.md) until every party has forgotten its stamp.

- A request is told `retry`, and restarts then leave its stamp fewer than four seats. In one run 1,010 of 2.1 million ended so. The four or more seats that have ended could have signed it, and what they knew was in memory only. No disk can say otherwise, since a host may have put it back.
- A caller brings no call ID, and its coordinator dies together with a signer. Two such losses in 18 s left 3 to 4 in 10,000 in doubt. The other three signers keep their shares, and nobody is left who knows whether the fourth was released and the signature used.

The SDK's call IDs avoided the second, but not for JSON, nor just after a failover.

**Fix.** [The seats now choose the signature](../votes.md), so a share that was released binds nobody. The second way is closed for every caller, unless the ballot declared only four or five seats and its coordinator dies with too many of those. The first way has no fix, and the manual states both.

**Tests** in `internal/testing/sim`: `TestAnIDOutlastsItsCoordinatorAndThreeSigners` and `TestAnIDOutlastsACoordinatorThatSawOneLane`, whose earlier forms were expected to fail. `TestARefusedRequestEndsClearlyAfterRestarts` shows that the first way's answer comes at once.

State: fixed
