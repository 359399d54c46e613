# After one short cut, `/readyz` failed for five seconds while calls were quick

**Found by** a model tester's record, in which 32 of 8,958 probes failed while service was owed. In three of its runs that we repeated, both such probes said "too slow". After a cut of 0.3 s, two of three gateways said so, one of them for 5 s, while the median call at each took 40 ms.

**A wrong guess.** We had put such probes down to [starved cores](ready-says-too-slow.md). That does happen, but it is not all.

**Cause.** A link expects a repair once over 1% of its recent groups had to be resent. All that is sent into a cut is resent, so one cut passed for seconds of loss. That adds 50 ms to each link of 20 ms, and a coordinator counts its links three times in the wait that it expects.

| Option | Verdict |
|---|---|
| Leave it, as a probation | Two gateways' callers crowd the third for no gain. |
| Count no resend that a cut caused | A link that fails every few seconds would pass for sound. |
| **Excuse one cut, but not a second within 10 s** | Chosen |

| With the same seed, one run each | Before | After |
|---|---|---|
| "Too slow" after that cut, at the worse gateway | 5.0 s | 1.5 s |
| "Too slow" in the whole run, of probes 250 ms apart | 33 | 13 |
| The same in a run with a cut every few seconds, on cores that other tests shared | 66 | 60 |
| Of those, while service was owed | 2 of 797 | 1 of 871 |

**What stays.** A gateway still says "too slow" for a second after any stall, and for some seconds after repeated cuts. Both are meant.

**Test.** `TestOneOutageIsNoReasonToExpectRepairs` in `internal/host/datagram`.

State: fixed
