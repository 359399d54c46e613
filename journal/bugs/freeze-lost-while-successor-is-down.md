# While a successor is down, a freeze holds nowhere, and the old epoch signs on

**Found by** a model tester, on real processes.

Four new parties were down when the gateway got the successor's manifest. Five freezes got `retry`, and the key signed 10 of 10 requests.

**Cause.** Labels, states and certificates were asked only of the newest epoch.

**Fix.** After a `retry`, each of those goes to the earlier epochs that may sign. A gateway does that for a token, and the Go SDK for its own secret. The call still gets `retry`, and the freeze reaches the successor through any coordinator. An earlier epoch's refusal is never passed on, since it may be out of date.

**Cost.** `/v1/frozen` then gives the old epoch's word, which may lack a thaw that it was down for, until a coordinator links to it.

**Test.** `TestAFreezeStopsTheOldEpochWhileItsSuccessorIsDown` in test/e2e.

State: fixed
