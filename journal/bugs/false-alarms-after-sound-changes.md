# A new disk gave `disowned-claim`, and a relayed policy `stale_policy`

**Found by** a model tester.

| Alarm | Cause | Fix | Test |
|---|---|---|---|
| `disowned-claim` | A receipt that the new disk had yet to export was compared with the old disk's claim in that place | It is an `unseen-claim` | `TestAnOldDiskDisownsNoClaimThatTheNewOneHasYetToExport` in `internal/ops/audit` |
| `stale_policy` | A peer that met a running party accused it of any version that had reached it by relay, or had overtaken its first beat | Only a version from before the party's start counts | `TestAPolicyThatWasRelayedToARunningPartyRaisesNoAlarm` in `internal/testing/sim` |

The tester's run was not kept, so its 22 alarms are not shown to have had these causes. The overtaken beat has no test.

**Cost.** None.

State: fixed
