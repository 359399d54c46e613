# After a crash of PostgreSQL, `doctor` at another of its addresses stopped all jobs

**Found by** a model tester.

The gateway, whose address had not changed, gave `retry` and named `accept-loss`.

**Cause.** A command that doubted the server spoiled the store's mark, as a gateway does.

**Fix.** Only a gateway does that.

**Cost.** A standby that only `doctor` has refused is not remembered.

**Test.** `TestOnlyAServerThatRecoversAtANewAddressIsDoubted` in `test/interop`.

State: fixed
