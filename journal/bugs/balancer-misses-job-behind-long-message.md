# The balancer sent large jobs to a gateway that had lost its store

**Found by** a model tester.

A third of the jobs whose name followed a message of 20,000 bytes were refused.

**Cause.** It looks for `job` only in its buffer of 16 KiB.

**Fix.** A body that does not fit goes to a gateway whose store works, if there is one.

**Cost.** Such a job still shares the room of request IDs.

**Test.** `TestTheBalancerTakesABodyThatItCannotReadForAJob` in `test/interop`.

State: fixed
