# A coordinator that lacked a new cell said `outcome_unknown` of its signed IDs

**Found by** reading the manual's warnings.

**How it showed.** While a revision was being installed, a coordinator that did not have it yet told callers to sign again what the new cell had signed.

**Cause.** The router asked the parties only about cells that a successor might have. For any other cell that it did not list, it gave the final answer on nobody's word.

**Fix.** It asks about every such cell. Four ready parties must say that neither their manifest nor a successor can have it, and otherwise the answer is `retry`. Only a retired epoch's IDs need no question, since the manifest that retires it is final.

**Cost.** An ID of a removed cell takes a round trip to refuse, and gets `retry` while no cell has four parties up.

**Test.** `TestACoordinatorThatLacksANewCellGivesNoFinalAnswerForItsIDs` in test/e2e, and `TestAnIDOfAnEpochThatIsOutOfReachGetsRetry` in internal/coordinator/router.

State: fixed
