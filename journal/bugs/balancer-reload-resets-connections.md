# A reload of the balancer with `-sf` reset callers' new connections

**Found by** a model tester. It was trying to break [the fix that caused this](balancer-closes-without-reply.md). Over 20 reloads, 61 of 3,339 calls were reset.

**Cause.** That fix used abstract sockets, which two processes cannot bind. So the new process had the old one pause all its listeners.

**Fix.** It uses two loopback ports, below 1024 so that no other user can take them.

**Cost.** The CPU was measured with the abstract sockets, and not again.

**Test.** `TestASecondBalancerCanStartBesideTheFirst` in `test/interop`.

State: fixed
