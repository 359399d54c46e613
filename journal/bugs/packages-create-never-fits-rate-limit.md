# Under a small rate limit, the packages never made more than 1,000 keys

**Found by** a model tester.

At 14 a second, a list of 1,001 got `Retry` at every repeat.

**Cause.** The first batch closed the gateway for 71 s, and the second gave up after 60. A repeat paid for the first again.

**Fix.** Once a gateway names its limit, each batch of a longer list also has the time that one batch takes at that rate. So does `signBatch`.

**Cost.** Such a call may last as long as the limit needs for its list.

**Test.** "a long list waits out the rate limit that its last batch used up", in both packages.

State: fixed
