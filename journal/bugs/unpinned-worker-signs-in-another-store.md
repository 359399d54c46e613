# A worker that lists another store's gateway can sign a job twice

State: no fix

## How it shows

A worker is not told its `job_space`, and its list has a gateway of another database or namespace that takes the same token. If the right gateway is silent at its first call, it learns the wrong space, and signs its jobs again there. A model tester found it through all three SDKs.

## Why it stays

To the worker this looks just like two sound gateways of which one is down. It could wait for every gateway on its list, but then no worker could start while one is down, which breaks the promise that any gateway will do. Even that would not help a worker that lists only the wrong one. Only the worker's owner knows which store is meant, so the manual says to set `job_space`.

`TestAWorkerThatStartsAtAForeignGatewayGetsOneSignature` is expected to fail. It also shows that a worker which is told its space signs nothing there.
