# A power cut soon after keys were made raised `rolled_back`

**Found by** a model tester.

**Cause.** A party that was rebuilding its shares from their transcripts denied having the last run, and the coordinator joined that old answer to a newer heartbeat. Seeds 15003040, 15006187, 15015038 and 15017859 of the simulator raised the same alarm. They pass now, though any new message changes what a seed does.

**Fix.** The party [judges the tallies itself](../facts.md), at one moment. It says to ask again while it rebuilds, and raises the alarm only when it is in step with its peers.

**Test.** `TestAPartyThatRebuildsItsSharesDeniesNoKey` in `internal/keys`.

State: fixed
