# A new party that lost its disk early left a successor that listed and made no key

**Found by** a model tester (backups, cells and successions).

**How it showed.** One new party lost its disk, and so its `first-start` file, before all seven had met. `succession run` succeeded. Listing, creating and `backup export` then failed.

**Cause.** An epoch is known to be new only by all seven marks, and the handover did not wait for that.

**Fix.** While no new party is whole and some wait for marks, the handover waits too, and names the file. The epoch has no key yet, so making that file is safe.

**Test.** `TestAHandoverWaitsForEveryNewPartysMark` in `internal/keys`.

State: fixed
