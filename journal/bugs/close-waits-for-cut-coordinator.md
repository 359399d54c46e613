# `Client.Close` took three seconds just after a coordinator was cut off

**Found by** a model tester (the SDK).

gRPC waits up to 5 s to write its goodbye into a socket whose buffer is full, and `Close` and `Stream.Done` waited for that.

**Fix.** The SDK closes the socket itself after 50 ms. It gets the socket by wrapping the transport's credentials, since a dialer of its own would turn off `HTTPS_PROXY`.
The wrapper costs each plain connection gRPC's sharing of an idle read buffer, which is 4 KiB.

**Test.** `TestHangingUpDoesNotWaitForACutConnection` in `internal/caller/line`.

State: fixed
