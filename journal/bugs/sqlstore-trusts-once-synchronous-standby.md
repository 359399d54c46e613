# `sqlstore` took a promoted standby that was once synchronous, and signed the lost jobs again

**Found by** a model tester.

The standby went down, and `synchronous_standby_names` was emptied so that commits went on. Later it was promoted. One job got a second signature, and one that was `never_signed` got a signature.

**Cause.** The mark left the timeline out while there were synchronous standbys. The commit that changed it was among those that the standby lacked, so its files are those of a standby that lost nothing.

**Fix.** `sqlstore`'s mark always has the timeline and the addresses. Gateways keep their failover, since their notes show such a loss, and a server that they have not met waits for a note.

**Cost.** With `sqlstore`, every failover stops jobs until `AcceptLoss` is called. A program that knows that its standby was synchronous can call it as it promotes one.

**Test.** `TestAStandbyThatWasOnceSynchronousTakesNoLostJob` in `test/interop`. The older case in which a commit is cancelled before the standby has it now calls `AcceptLoss` after its promotion, and checks the same.

State: fixed
