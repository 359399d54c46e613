# A gRPC reply that was dropped unread came out as `INTERNAL`

**Found by** a model tester. The manual says that a coordinator's limits only ever give `retry`, or close a connection.

**Cause.** gRPC has no way to drop a reply, so the meter feeds it a faulty frame for that call. gRPC then resets the call with `PROTOCOL_ERROR`, which its clients report as `INTERNAL`.

| Option | Verdict |
|---|---|
| Send a status | None can follow half a message. |
| Close the connection | A proxy's is shared by many callers. |
| `CANCEL` or `ENHANCE_YOUR_CALM` | Clients report `CANCELLED` or `RESOURCE_EXHAUSTED`, and the manual gives neither a meaning. |
| **`REFUSED_STREAM`** | The only code that is reported as `UNAVAILABLE` |

**Fix.** The meter rewrites the code of the resets that it asked for. In HTTP/2 that code means that the call was not processed, which is not so here. Its effect is that a library may send the call again, as `retry` asks anyway. A request with no ID is then signed again, as on any retry, and its caller never had the first signature.

**Test.** `TestOnlyTheResetOfAnOverdueCallSaysToRetry` in `internal/node/apiserver/connections`. In one trial with gRPC's Go client, a reply that was left for 13 s gave `UNAVAILABLE`.

State: fixed
