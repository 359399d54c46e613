# While only the old epoch can sign, `oncesig sign --key LABEL --job` still fails, and no key can be read

**Found by** a model tester.

**Steps.** As in that bug: four new parties are down when the gateway gets the successor's manifest.

**Result.** Of 6 each: HTTP jobs by label 6; the command 0; `GET /v1/keys?label=` 0; `GET /v1/keys/ID?path=` 0; `GET /v1/transit/keys/NAME` 0. "retry: fewer than 4 parties can be reached". The command works with the key's ID. By reading, both packages get a label's or a child's key from those routes.

**Cause.** Only `findToSign` and `Freezes` (handlers/gateways.go) ask the epoch that signs. The reads in handlers/keys.go go to the newest.

**Test.** `labels-fail-while-the-old-epoch-signs.mjs`, for `test/open/run`.

State: open
