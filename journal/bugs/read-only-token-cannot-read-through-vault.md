# A read-only token could not read through Vault's API

**Found by** a model tester.

Listing, reading, verifying and `lookup-self` all gave 403, which Vault's clients take for a bad token.

**Cause.** All of Vault's paths are one route, which was not marked as one that reads.

**Fix.** It is, and refuses such a token every POST and PUT under the mount but those that verify.

**Cost.** None.

**Test.** `TestATokenThatMayOnlyReadChangesNothing` in `node/apiserver`.

State: fixed
