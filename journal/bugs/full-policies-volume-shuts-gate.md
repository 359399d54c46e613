# A party that cannot write one freeze serves no coordinator, and says that it is ready

**Found by** a model tester, on real processes.

One party's `policies/` filled, a key was frozen, and the coordinator restarted. With three others stopped, nothing signed. Requests got silence, and `status` showed four parties ready.

**Cause.** The gate opened only once the coordinator's freezes were synced, and it dropped both the error and the requests.

**Fix.** A party obeys a freeze that its disk refuses, and writes it again every second. Meanwhile it acknowledges no freeze, signs no tally of them, saves no cursor, vouches for no twin and takes no keys. Once a gate has been shut for 1.5 s, its requests are refused with the cause, and `status` through that coordinator names it. One large message no longer makes a gate drop the later ones.

**Cost.** Only a 256th of `memory` holds such records, and beyond that the gate shuts. So it does if the volume hangs, and not just fails.

**Test.** `TestAFreezeThatTheDiskRefusesIsObeyedAndCountsForNothingElse` and `TestOnlySoManyFreezesWaitForTheDisk` in `internal/party/freezes`, and `TestNoRequestIsServedBeforeWhatItsCoordinatorKnows`.

State: fixed
