# Under a rate limit, `keys create` of some thousand keys never ends, however often it is repeated

**Found by** a model tester.

**Steps.** Give a client the page's own `rate_limit = 500`. With nothing else under way, run `keys create --count 8000` with its token, and repeat it as told.

**Result.** Six runs failed with "over its limit", and left 2,000, 2,000, 3,000, 4,000, 5,000 and 5,000 keys. With no limit, the first run ends. Nothing mentions `--timeout`.

**Cause.** `CreateKeys` (client/keys.go) sends 16 calls of 1,000 at once. Each that is taken closes the gateway for 2 s, while the others use up their 2 s of retries (client/unary.go), and the first to fail cancels all. Labels that exist are charged too (internal/node/apiserver/handlers/keys.go), though the page counts each "new key", so a repeat is no cheaper.

**Test.** `many-keys-never-fit-rate-limit.mjs`, for `test/open/run`.

State: open
