# After one `retry`, a quiet gateway refused a load that it could sign

**Found by** a model tester, on real processes. Four parties paused for 0.9 s, and one job was sent meanwhile. Of the next 2,400 jobs, 810 to 930 were refused.

**Cause.** The gateway's window took any `retry` for overload. It fell from 2,048 to 128 at once, and grew by 4% a trip.

**Fix.** That window has gone, and jobs use [the coordinators' limit](../jobs-across-sites.md#overload). It learns from the time that jobs take, and from no refusal but the coordinator's for want of room.

**Test.** `TestARetryForAnotherCauseIsNoOverload` in `internal/node/jobs`.

State: fixed
