# One client's flood deleted other clients' signatures

**Found by** a model, reading the rules for a full disk. On real processes, a retry then got `outcome_unknown` seconds after its signature.

**Cause.** A file holds all clients' signatures, and the oldest file went first, whoever had filled the room.

**Fix,** in which the choice of who pays [has been replaced](../debts-for-room.md). A stored row has three bytes of its client's ID, and each index counts them. Room is taken only from the client that has most, and those close to it. A file that it shares is written again without its rows. Open stamps close before they need the smaller clients' room. Files of earlier releases open unchanged, and count as one client's.

The first version left two holes. A flood evicted every copy that was older than its own results; copies now keep a sixteenth of the room, whatever their age. And a file that the disk failed to rewrite for ten seconds went whole. Now other files are tried, and a party that gets a sixteenth past its limit stands aside until a rewrite succeeds. If the volume is too full for one, the flood's own files and the details go first.

| Other option | Why not |
|---|---|
| Refuse a client that is over its share | On a small disk the main client would be refused for hours, and [stopping was worse](../full-results.md). |
| Mark a row as excess when it is written | A fixed share wastes the room of idle clients, and a restart forgets what each has used. |
| Files for each client | Every commit would write to as many files as there are clients. |

**Cost.** Up to three bytes a signature. While room is short, each shared file is read once more, and its remainder written. If the room that the others leave cannot hold 30 s of a flood, parties stand aside until its stamps close. A lying party's copies can keep a sixteenth of the room from the largest client, and old copies share that sixteenth with fresh ones.

**What a flood can still cost** is on two open pages: [copies beyond their share](full-party-keeps-few-copies.md), and [details, stamps and two cases of signatures](flood-still-costs-others.md).

**Test.** `TestOneClientsFloodDeletesNoSignatureOfAnother` in `test/access`, `clients_test.go` in `internal/party/results`, and `TestAFloodLeavesCopiesTheirShareOfTheRoom` in `internal/party/copying`.

State: fixed
