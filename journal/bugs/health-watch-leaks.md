# A gRPC health watch over HTTP/1.1 was never ended, so the coordinator's memory grew without bound

**Found by** a model tester (the API's connections).

8,000 callers with no token each opened `Health/Watch`, read one answer and hung up. A coordinator limited to 192 MiB kept 587 MiB.

Once a tunnelled request had ended, nobody read its socket, and a watch writes nothing while the state is unchanged. So neither the caller's leaving nor an eviction was seen.
The tunnel goes on reading after the request, without consuming anything, and cancels the call when that fails. A caller that shuts only its sending side counts as gone, as it does for Go's own HTTP server.

Test: `TestAWatchOverHTTP1EndsWithItsConnection` in `internal/node/apiserver`.

State: fixed
