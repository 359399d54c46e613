# If the successor cannot sign yet, the old epoch serves request IDs but no job

**Found by** a model tester.

**Steps.** Hold a succession until `succession run` ends. Four new parties go down. Install the successor's manifest on the gateway, which rightly keeps new IDs in the old epoch. All seven old parties are up.

**Result.** 20 of 20 request IDs were signed. All 20 new jobs, 20 repeats and 20 Transit calls were refused: "retry: fewer than 4 parties can be reached".

**Cause.** A job's stamp comes from the epoch that can sign. But the question of whether its client may use the key always goes to the newest (internal/node/apiserver/handlers/gateways.go). Every repeat needs that answer, and so does a new job after an idle second.

**Test.** `jobs-stop-while-the-old-epoch-signs.mjs`, for `test/open/run`.

State: open
