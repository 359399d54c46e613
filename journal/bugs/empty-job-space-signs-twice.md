# An empty `jobSpace` turned the packages' check of the job store off

**Found by** a model tester.

With `jobSpace: ""` and a gateway of another namespace on the list, a job got two signatures.

**Cause.** The packages took it for a known space, and the gateway for none.

**Fix.** The packages refuse the setting, and JSON refuses an empty or null `job_space`. In Go an empty one is [learnt from all the gateways](unpinned-worker-signs-in-another-store.md).

**Cost.** A program that sent `"job_space": ""` must leave it out.

**Test.** `TestEveryClientTakesOnlyItsOwnAnswers` in `test/interop`, and `TestAMistakenJobSignsNothing` in `node/apiserver`.

State: fixed
