# Refilling from one peer takes quadratic time, and nothing signs meanwhile

**Found by** a model tester.

**Steps.** Make keys one to a call. Wipe six parties, and start them.

**Result.** On four cores: with 11,390 keys, 19 s each in place of 7. With 36,768, each had spent about 128 s after 200 s, and had only 24,000, gaining about 60 a second. Most calls for `/status` got no answer, links dropped, and every signature got `retry`.

**Cause.** With under four peers that confirm, every copied run stays unconfirmed. Refilling parties tell each other of each install, and `readCatalog` calls `Advance` for every message (`internal/keys/catchup/catchup.go`). That walks all unsettled runs, in `askBallots` (`ballots.go`) and `noteClaims` (`claims.go`). Only `Progressed` is throttled. A whole party that has lost `keys/confirmed` grinds likewise, in `confirm`.

**Test.** `refill-from-one-peer-grinds.mjs`, for `test/open/run`.

State: open
