# After a fork, the Python client called signed jobs `never_signed`, and gave other labels' keys

**Found by** a model tester.

A program made one `Client`, called it, and then used it in a `multiprocessing.Pool`. Up to 39 of 200 signed jobs were `never_signed`, and about 270 of 400 labels got another's key.

**Cause.** The children inherited the pool's sockets, and read each other's replies. No client compared a reply with its request.

**Fix.** Each process has its own pool. In Go, TypeScript and Python, a reply must also name the job or request ID and the key, or the labels and the group, that were asked for. So must a refusal of a job or an ID, but for `retry`, `denied` and `invalid`, which a gateway may give before it has read the request. A search that finds no key now names its label too; 0.6.0's gateways name none, and are believed.

**Cost.** None.

**Test.** `test_a_forked_process_has_connections_of_its_own` in `packages/python`. `TestEveryClientTakesOnlyItsOwnAnswers` in `test/interop` gives each client, and the command, the true answer to another request.

State: fixed
