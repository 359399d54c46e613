# A `jobs.id` in capitals or with a space was called another store's

**Found by** a model tester.

**Cause.** It was compared as it was typed.

**Fix.** An identity has neither, so the configuration drops them.

**Test.** `TestAStoresIdentityMayBeTypedInCapitalsOrWithSpaces` in `internal/node/config`.

State: fixed
