# A call on a raw stream can go unanswered at a coordinator's planned stop

**Found by** a model tester, in one call of 573. That run was not traced.

A stopping coordinator answers every call that it has read, and then ends the stream. A call that is on its way just then is never read, and no protocol can have it answered on a stream that has ended. The [stream's protocol](../../docs/reference/api.md#the-stream-protocol) counts that end as `retry`, and the SDK sends it to another coordinator.

Test: `TestAStoppingStreamTakesNoCallAndHearsWhatWasTaken` in `internal/node/apiserver`.

State: no bug
