# A `HEAD` with a gRPC content type got a body, which broke other callers' requests behind a proxy

**Found by** a model tester (the API's connections).

Five bytes followed the reply on a connection that was kept, and a proxy took them for the start of the next reply.

Any method went into the gRPC tunnel, which wrote a chunked body. Only `POST` does, which is the one method that gRPC has.

Test: `TestNoReplyToHEADHasABody` in `internal/node/apiserver`.

State: fixed
