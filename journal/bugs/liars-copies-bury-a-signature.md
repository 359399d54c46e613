# A liar's rows buried the true signature

**Found by** a model, by reading. Once only copies were left, a request with over 64 made-up rows before the true one got `retry` for good.

**Cause.** A dispute verifies 64 copies, taking sources in turn. But honest sources pass a liar's rows on.

**Fix.** If none of those is valid and there are more, the party verifies them all, for one request at a time, and remembers the valid one for the retry.

**Cost.** A liar and a caller can keep a party reading and verifying. The wait grows with the rows that were planted, which only the room bounds.

**Test.** `TestALiarsCopiesThatAnHonestPeerPassedOnBuryNothing` in `internal/party/requests`.

State: fixed
