# A standby that took over without being promoted signed lost jobs again

**Found by** a model tester.

It was started without `standby.signal`, at another address and the primary's port.

**Cause.** That starts no timeline. The mark told the servers apart only by their ports, which differed only in our own test.

**Fix.** The mark lists the addresses at which the server has been reached. One that has come up through recovery at another is refused. A clean restart at a new address goes on, and so does a crash at a known one. A row in an unlogged table would have stopped jobs after every crash. [Some copies still pass](restored-job-store-signs-again.md).

**Cost.** Without synchronous standbys, a server that crashes and comes back at a new address, as a container may, stops jobs until `jobs accept-loss`.

**Test.** `TestOnlyAServerThatRecoversAtANewAddressIsDoubted` in `test/interop`.

State: fixed
