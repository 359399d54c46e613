# gRPC replies that were left unread were in no account and had no deadline

**Found by** a model tester (limits).

7,000 unread replies took a coordinator limited to 192 MiB to 549 MiB. It worked with no token too.

A call's account was closed when its handler returned, but gRPC keeps the reply and the call's headers until the peer's window opens. The same held for a stream's last
messages, for input sent to a call that had ended, and for up to 10 s for a large JSON reply.

The meter, which already counted each call's input, also follows the frames that gRPC writes. A call is charged for its reply, and its account stays open until its last frame has gone or it is reset.
A reply that does not fit the caller's share becomes `retry`. The charge stops at a quarter of the room, so that a very large reply can still be sent.

gRPC has no way to drop a queued reply. Closing the connection was rejected, since a proxy shares one among many callers. After 10 s the meter hands gRPC a window update of zero for that call, which
HTTP/2 says must reset it and no other. That happens when input next comes, so on a silent connection only with the keepalive ping, up to 30 s later.

Tests: `TestUnreadRepliesStayOnTheirCallersAccount`, `TestInputIsNotKeptForACallThatHasEnded` and `TestUnreadJSONRepliesStayOnTheirCallersAccount` in `internal/node/apiserver`.

State: fixed
