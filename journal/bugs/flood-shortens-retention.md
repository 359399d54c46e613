# A flood of approved requests shortens other callers' stamps and retention

**Found by** reading the rules for a full disk.

**How it shows.** When signatures fill the room for results, the oldest go first, and stamps close after as little as 30 s, whoever filled it.

**Why it has no fix.** The room is finite, so a party must delete something or stop signing, and [stopping was worse](../full-results.md). Only a client that the policies allow can cause it. No answer is wrong, and `short_retention` is raised.

**Test.** `TestStampsCloseEarlyRatherThanFillTheDisk` and `TestOneCoordinatorCannotCloseAnothersStamp` in internal/party/requests, and the checker's deck `room`.

State: no fix
