# With `lib/pq`, `SignJob` ignored its deadline while PostgreSQL was silent

**Found by** a model tester (the job store).

That driver puts no deadline on its socket. It only sends a cancel request to the same silent server.

**Fix.** A swap runs on a goroutine of its own, and the call returns when its context ends. A second later the driver is told to stop, and after six more the store closes the connection under it,
so that the pool is not used up. A connection that `lib/pq` is still opening is out of the store's reach, and needs `connect_timeout`.

**Test.** `TestASilentLinkHoldsUpNeitherSide` in `test/interop`.

State: fixed
