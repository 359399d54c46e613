# `doctor` says ok for a gateway whose `jobs.note` stops every job

**Found by** a model tester.

**Steps.** (1) Set `note` to a file in a missing directory. (2) Delete the only gateway's note, and restart PostgreSQL and the gateway.

**Result.** Every job gets `retry`, and `doctor` says "ok jobs", in both.

**Cause.** `store.Check` runs neither `keep` nor `count`, and nothing asks the gateway for `Store.Failing`.

**Test.** `doctor-passes-gateway-without-note.mjs`, for `test/open/run`.

State: open
