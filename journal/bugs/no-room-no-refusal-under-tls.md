# Under TLS, most callers beyond the room for connections are not told why they cannot connect

**Found by** [runs with 50,000 connections](../front-door.md#more-connections-than-there-is-room-for).

**How it shows.** A lasting excess of connections is mostly closed before its handshake, and only 1.5 to 8% of it gets `retry`. An SDK whose coordinators are all full returns `ErrRetry` at its deadline.

**Why it has no fix.** Nothing can be said to a TLS client before the handshake but an alert, and no alert means "busy". A handshake takes 0.46 ms of a core, and those who are refused come straight back. Telling them all took nine cores, and left 60% of the seated callers in time. An eighth of the cores told 23%, and raised the others' p99 from 162 to 1,233 ms. To keep them connected instead takes the memory that has run out.

Such a caller does not hang, and is in no doubt: its dial fails at once, before it has sent a request, and gRPC reports that as `UNAVAILABLE`. The SDK dials its other coordinators, and tries until its deadline, as it does after any `retry`. A connection that did get its handshake [is answered](full-coordinator-cuts-calls-off.md).

**Test.** `TestOneCallerCannotTakeEveryConnection` in `internal/node/apiserver` shows that each is told without TLS.

State: no fix
