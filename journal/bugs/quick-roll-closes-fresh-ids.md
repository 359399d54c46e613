# A quick rolling restart closed request IDs before they were signed

**Found by** a script that kills each party as soon as the one before answers `/readyz`. In four of six runs, 22 to 80 of about 1,000 fresh IDs ended as `outcome_unknown`, though six parties were always up.

**Cause.** The answer was true: every seat of those stamps had gone. A party now answers `/readyz` 0.15 to 0.3 s after a kill, sometimes before a coordinator has dialled it again. Four restarts end a stamp, so a stamp lived under a second, and a call that waited for a lane outlived it.

| Option | Verdict |
|---|---|
| Be ready once every coordinator has seated the party | Not built. That takes only 0.1 s more, and one bad coordinator could hold a party unready. |
| Keep seats over a restart | A host could then put an old seat back. |
| **`/readyz` gives 503 in a party's first second** | Chosen. A stamp with seven seats then lives three seconds. The party signs as early as before. |

`oncesig dev` and the tests read the party's status instead, so they still reach it in that second.

**Test.** `TestTheMonitorListenerServesProbesAndNoDrain` in `test/e2e`.

State: fixed
