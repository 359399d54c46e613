# A coordinator that signed IDs of another's stamps stopped signing once `names_memory` was full

**Found by** a model tester (overload).

No stamp was closed, since neither coordinator alone had filled it. The sender was barred until one grew old, which took minutes. Callers behind a balancer can take stamps at one coordinator and sign at another.

A party now closes the oldest stamp that heavy coordinators have filled, once it is 30 s old. Barring the sender only from others' stamps would have left those callers stuck. The price is that a dishonest coordinator can shorten another's stamps through memory, as it already could through the disk.

Test: `TestACoordinatorThatFillsAnothersOldStampsGoesOn` in `internal/party/requests`.

State: fixed
