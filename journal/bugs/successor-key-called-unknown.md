# The old epoch called a key unknown that its successor had confirmed

**Found by** a model tester (backups, cells and successions).

**How it showed.** With no fault, 7 of 7 calls that reached the old parties said that the key did not exist. One went through the coordinator that had just returned it.

**Cause.** A party that knew of a successor still claimed to have every key. The coordinator also made keys in the successor for two seconds before it gave out that epoch's stamps.

**Fix.** Such a party calls no key unknown, and lists none. Other cells rest on its word, and so answer `retry` too. A coordinator makes no key in an epoch until that gets its new IDs. The cost is that from step 5 until a coordinator has the successor's manifest, listings and mistyped keys get `retry` there. A first form of the fix left an ID with an old stamp and a new key at `retry` until the retirement. Parties have a verdict for that case, and a coordinator that serves the successor turns it into `outcome_unknown`, so that the caller takes a new ID.

That tester also had 18 such answers in successions under faults. They were not traced. A later script made and used keys through two coordinators during a succession, while up to three parties of each epoch restarted or paused. It got no such answer.

**Test.** `TestAnEpochWithASuccessorCallsNoKeyUnknown` in internal/keys, `TestAnOldIDWithASuccessorsKeyIsToldToTakeANewOne` in test/e2e, and `TestNoKeyIsMadeInAnEpochThatGivesNoStampsYet` in internal/coordinator/router.

State: fixed
