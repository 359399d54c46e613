# Four parties that are rolled back to before a key call it unknown

**Found by** a model's review of key generation.

**How it shows.** Four hosts put back disks from before a key, while the other three parties are out of reach. The key got `unknown_key`, and was left out of listings, until one of those was back. Its label gets no second key, since making one takes all seven.

**What is fixed.** A coordinator that ran throughout can tell. Each party's heartbeats and answers say how many confirmed runs it has recorded, which falls only if its disk goes back. While four have fewer than they had, or [than four others had](rollback-doubt-needs-all-four-heard.md), the coordinator says `retry` for unknown keys and listings, and finds the other keys as before. That ends when they catch up, or when all seven are linked and none has more.

**Why the rest has no fix.** If the coordinator has started since, take two histories. In one, the key was made and four disks went back. In the other, the power failed just before the key, and three parties stayed down. The five processes that run have the same bytes and get the same messages in both, so they answer alike. In the second, [reading keys needs only four parties](../../docs/keys.md).

| Option | What it would break |
|---|---|
| Say `retry` while any party is unheard | Listings and unknown keys, whenever one party is down |
| The same, but only until the party has heard from all six since its start, or from a peer that has | The same after every power cut from which one party does not come back. If that party is lost, only a succession would end it. |
| Wait for a fifth party | It moves the limit by one host, and breaks three down |

**Tests.** `TestACoordinatorThatSawARollbackHidesNoKey` in `internal/keys`, and `TestAKeyIsUnknownOnlyWhileEveryPartyInReachHasLostIt` in `internal/testing/sim` for signing. `TestACoordinatorThatStartsAfterARollbackHidesNoKey` is expected to fail.

State: no fix
