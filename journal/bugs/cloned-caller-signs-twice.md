# A caller whose memory was cloned in mid-call could get two signatures

**Found by** a model's reading of the rule on numbered tries.

**How it showed.** Both copies have one call ID. One takes the answer to the first try. The other, which has heard nothing, sends the second try and takes that. Each signature reached two parties before the other did, so both were given.

**Cause.** A later try says that the caller took nothing earlier, and only the caller's memory knew that.

**Fix.** The seats keep that promise for the caller. A signature that was taken or handed over is published only once it is [ratified](../ratifying.md): so many seats have shut later tries out, and have admitted none, that the rest make no lane. No timer takes part, so this holds across a split too. The copy that loses is told to retry, and then gets the other's signature.

**Cost.** A call with tries, as all of the Go SDK's are, takes one more round trip to its lane. In three sites the median rose from 52 to 77 ms. On three continents (`workloads/network/far.json`) the callers of the farthest site now miss the 250 ms, and that workload fails. [The journal](../ratifying.md#what-it-costs) has the figures. Calls without tries do not pay.

A hand-over used to need one member's seat, and now needs four seats of a stamp of seven. With fewer it is in doubt. No program has been given such a signature.

**Test.** `TestACallerThatIsClonedInMidCallGetsOneSignature`, `TestNoTryFollowsOneThatWasRatified`, `TestOtherSeatsRatifyForMembersThatHaveDied` and `TestAHandOverIsInDoubtUntilFourSeatsRatifyIt` in `internal/testing/sim`. Every seed now clones some callers, and the referee allows each ID one given signature.

State: fixed
