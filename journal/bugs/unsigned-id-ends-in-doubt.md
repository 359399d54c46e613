# An ID that nobody was given a signature for can end as `outcome_unknown`

**Found by** the harness, in runs with restarts and power cuts.

There are two ways to it. Such an ID is [in doubt](../only-proofs-are-final.md) until every party has forgotten its stamp.

- A request is told `retry`, and restarts then leave its stamp fewer than four seats. In one run 1,010 of 2.1 million ended so. The four or more seats that have ended could have signed it, and what they knew was in memory only. No disk can say otherwise, since a host may have put it back.
- A caller brings no call ID, and its coordinator dies together with a signer. Two such losses in 18 s left 3 to 4 in 10,000 in doubt. The other three signers keep their shares, and nobody is left who knows whether the fourth was released and the signature used.

Rule 30 seems to settle the second, since a signature that was given is on two disks. But those may be the disks of the signer that died and of another that is down or was put back. To sign afresh would then give the ID a second signature, which is worse than doubt. The SDK's call IDs avoid this case, but for the second after a coordinator has lost all but four parties. Its members then [ratify as they sign](../ratifying.md), so no later try can follow. Without that, 12 of the simulator's 35 triple failures miss their bar, and with busy cores 135 calls are late where the promise allows 93.

The first way has no fix. The second could have one: each member leaves its share with other seats before it releases it, so that a takeover can rebuild the signature without it. That adds a round trip to every signature, and the shares of abandoned tries would have to stay hidden from three broken parties. It is not built.

**Test**, expected to fail: `TestAnIDOutlastsItsCoordinatorAndOneSigner` and `TestATryOutlastsACoordinatorThatSawOneLane` in `internal/testing/sim`. `TestARefusedRequestEndsClearlyAfterRestarts` shows that the first way's answer comes at once.

State: open
