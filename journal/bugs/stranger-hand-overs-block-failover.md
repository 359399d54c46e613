# A stranger's bad hand-overs held up every client's real ones

**Found by** a model tester (clients and connectors).

**How it showed.** A caller with a made-up secret sent 20,000 wrong signatures a second. A client's 80 hand-overs each took their whole deadline, and up to 25 got `retry`.

**Cause.** Clients took turns at the door, where hand-overs never waited. They waited in one line to be verified.

**Fix.** That line is the same kind of queue as the door's, so clients take turns there, and strangers share one.

**Test.** `TestStrangersHandOversHoldUpNoClients` in `internal/testing/sim`.

State: fixed
