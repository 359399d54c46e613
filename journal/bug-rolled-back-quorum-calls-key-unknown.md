# Four parties that are rolled back to before a key call it unknown

**Found by** a model's review of key generation.

**How it shows.** Four hosts put back disks from before a key, while the other three parties are out of reach. The key gets `unknown_key` until one of those is back.

**Why there is no fix.** The four are in just the state of four sound parties in a cluster that never made the key. Those must give a final answer with three parties down. To wait for a fifth would move the limit by one host, and break that. The label gets no second key, since making one takes all seven. Disks that are empty, or that have lost a key which they confirmed, are noticed, and get `retry`.

**Test.** `TestAPartyThatHasLostConfirmedKeysIsNotWhole` in `internal/keys` shows the case that can be noticed.

State: no fix
