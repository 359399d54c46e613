# Under a rate limit of 2 or 3 a second, `keys freeze` never succeeded

**Found by** a model tester.

Two runs of 10 s ended in `retry`, and the keys still signed.

**Cause.** A try reads the keys' freezes, and then sends its change. The read took each request that the limit allowed.

**Fix.** A change that met the limit is sent again without a new read. If the keys were thawed meanwhile, it is refused, and the next try reads again. Waiting within the try was turned down, since that would keep a freeze from a gateway that has room.

**Cost.** None.

**Test.** `TestAFreezeFitsTheSmallestRateLimit`.

State: fixed
