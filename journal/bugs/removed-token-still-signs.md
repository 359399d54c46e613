# A removed token signed new messages for up to ten seconds, on calls whose headers had come earlier

**Found by** a model tester (tokens).

The token was checked once, when the headers came, and the body could follow ten seconds later. It is checked again when the body has come, for every call by JSON, gRPC and Vault's API. Streams already checked each batch.

Test: `TestARemovedTokenSignsNoBodyThatComesLater` in `internal/node/apiserver`.

State: fixed
