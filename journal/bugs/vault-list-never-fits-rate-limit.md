# Under a small rate limit, Vault's listing of keys never succeeded

**Found by** a model tester.

At 2 a second, 60,000 keys gave 503 every time.

**Cause.** Each page of 10,000 was charged, so the call's own debt refused a later one.

**Fix.** Only the first is.

**Cost.** None.

**Test.** `TestVaultsListingIsChargedOnce` in `node/apiserver`.

State: fixed
