# A gateway that was down through a handover polled before it hears of the successor

**Found by** a model tester, on real processes. The gateway starts with the old manifest, on a stale copy of a store that a gateway of the successor alone has used. In five runs of eight it made a mark that stopped the sound store, and in one of those it said `never_signed` of a signed job.

**Cause.** The old parties answer its first poll before it has fetched the successor's manifest from them, so `missesSuccessor` knows of none. `Witness.Refresh` then trusts that poll.

**Fix.** A poll goes only to the parties whose listed files the gateway has had since their links came up. It fails if a successor has been heard of by its end.

**Cost.** A party witnesses jobs one round trip later after its link comes up, or later still if the gateway has files to fetch.

**Tests.** `TestAPollCountsOnlyPartiesWhoseManifestsTheGatewayHas` and `TestAPollFailsIfASuccessorIsHeardOfBeforeItEnds` in `internal/coordinator/router`.

State: fixed
