# The Go SDK kept hanging up on the only gateway that had a database

**Found by** a model tester.

Four of five gateways lost their database. Of the first 100 jobs, 43 failed, and 35 of the next 400 were late.

**Cause.** Jobs used only the connections that were kept for request IDs, which need no database.

**Fix.** A job's try has its gateway dialed, and kept for a minute (`Machine.Need`). Now none fails, 6 of the first 100 are late, and none after that.

**Cost.** A client whose jobs are slow everywhere connects to every gateway on its list.

**Test.** "the last of many gateways is found and kept" in `packages/routes.json`.

State: fixed
