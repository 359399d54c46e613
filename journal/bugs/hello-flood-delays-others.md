# One address's flood of TLS hellos delayed everyone's new connections

**Found by** reading, when [handshakes were rationed](../front-door.md#handshakes).

**How it showed.** All handshakes waited in one line, so a new caller stood behind up to a second of a stranger's hellos.

**Fix.** Each source has only as many places in that line as there are turns, and the rest of its handshakes wait in a line of its own. A source is an IPv4 address or an IPv6 /64.

A flood from many addresses still delays others, in proportion to their number. Before its handshake a caller has shown nothing but its address, so nothing more can tell it from a stranger.

**Test.** `TestAFloodOfHellosHoldsUpOnlyItsOwnSource` in `internal/node/apiserver/connections`.

State: fixed
