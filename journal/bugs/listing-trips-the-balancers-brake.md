# One caller's slow refusals made the balancer refuse the rest

**Found by** a model tester.

While the job store hung, a listing every few seconds got half of another caller's request IDs refused.

**Cause.** The listing did not count as a job, so it was tried at three gateways, for 0.88 s each. Any call that took 2 s set the brake.

**Fix.** A listing counts as a job. A call that a gateway ends with 503 sets no brake, whatever it is, since its time was the gateways'.

**Cost.** None. A call that no gateway answers in time still sets it.

**Test.** `TestABalancerThatHasFallenBehindRefusesTheExcess` in `test/interop`.

State: fixed
