# One client's flood deleted other clients' signatures

**Found by** a model, reading the rules for a full disk. On real processes, a retry then got `outcome_unknown` seconds after its signature.

**Cause.** A file holds all clients' signatures, and the oldest file went first, whoever had filled the room.

**Fix.** A stored row has three bytes of its client's ID, and each index counts them. Room is taken only from the client that has most, and those close to it. A file that it shares is written again without its rows. Open stamps close before they need the smaller clients' room. Files of earlier releases open unchanged, and count as one client's.

| Other option | Why not |
|---|---|
| Refuse a client that is over its share | On a small disk the main client would be refused for hours, and [stopping was worse](../full-results.md). |
| Mark a row as excess when it is written | A fixed share wastes the room of idle clients, and a restart forgets what each has used. |
| Files for each client | Every commit would write to as many files as there are clients. |

**Cost.** Up to three bytes a signature. While room is short, each shared file is read once more, and its remainder written. If the room that the others leave cannot hold 30 s of a flood, parties stand aside until its stamps close.

**What a flood can still cost.** It closes stamps early and takes others' details. Copies on a replaced disk have no client, and go first, since rule 30 lets them displace nothing; a signature is lost that way only if no party has its own any more. Smaller clients that together fill over three quarters of the room yield the excess to open stamps. A file that the disk fails to rewrite for ten seconds goes whole.

**Test.** `TestOneClientsFloodDeletesNoSignatureOfAnother` in `test/access`, and `clients_test.go` in `internal/party/results`.

State: fixed
