# With one dissenting operator, a crashed coordinator's cancels stay in doubt

**Found by** a model tester, on real processes.

One operator revokes the client, and a coordinator is killed under load. Of its unanswered IDs, 11 of 18, 5 of 122 and 19 of 25 stayed in doubt with seven parties up.

**Cause.** `Book.find` answers for a dissenter before it looks at `Closes`, so only six seats close.

**Left to try.** Let a dissenter close a name that four seats have cancelled.

**Test.** `test/open/testdata/campaign/dissenter-keeps-closed-id-in-doubt.mjs`.

State: open
