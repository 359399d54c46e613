# The audit of a frozen key ended with a thaw

**Found by** a model tester, on real processes.

With slow parties, a freeze got `retry` and took effect. Its owner thawed the key and froze it again, and `audit find --events` showed nothing after the thaw.

**Cause.** Parties record a change when they certify it. The second call stored [a spare](late-freezes-repeat-loses-to-earlier-try.md) that had been certified before the thaw. Any freeze that overlaps a thaw could do the same.

**Fix.** A party remembers which thaws a freeze's targets had when it certified it. If they have others when it takes effect, by whatever route it comes, the party records it again. To refuse the spare instead would have left the key signing for longer.

**Cost.** Two more looks at the table for each target that is frozen. The memory is in RAM, and holds at least 4,096 changes, so the event is missing if every certifier restarts or forgets in those seconds.

**Test.** `TestTheAuditEndsWithAFreezeThatWasCertifiedBeforeAThaw` in `internal/party/freezes`.

State: fixed
