# A worker that listed another store's gateway could sign a job twice

**Found by** a model tester.

A worker was not told its `job_space`, and its list had a gateway of another database or namespace that took the same token. If the right gateway was silent at its first call, it signed its jobs again there.

**Cause.** The packages learnt the space from the gateways that answered within 240 ms, and Go from the first. Silence was taken for agreement.

**Fix.** A client with no job space sends no job until every gateway on its list has answered, and with the same one. Its `retry` says to set the space.

Requiring the setting would also stop a worker whose whole list is wrong, unless its setting came from the same wrong place. But it would break every program that follows the manual, and the first example would need set-up. Such a worker, or one behind a balancer that mixes stores, still needs the setting to be safe.

**Cost.** A worker or a command with no job space cannot start while one of its gateways is down.

**Test.** `TestAWorkerThatStartsAtAForeignGatewayGetsOneSignature` in `client`, and `TestEveryClientTakesOnlyItsOwnAnswers` in `test/interop`.

State: fixed
