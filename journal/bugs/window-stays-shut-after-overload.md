# After an overload, calls for stored signatures stayed refused

**Found by** a model, tracing starved runs that failed `none_lost`.

**How it showed.** After a starved run of `machines-lose-power`, thousands of signatures that had been given got "the cluster is overloaded" when they were asked for again. [One run](../runs/seven-machines-lose-power.md) had left 87,119 so. In the simulator, idle parties refused 1,520 of 2,000 lookups six seconds after an overload.

**None was lost in our runs.** The harness now asks once more for each such signature, 256 at a time. We ran the workload's first power loss at 27% of its rate, with all nodes on two cores. Without the fix, 860 were refused, and 659 of them came at the second asking. With it, 2,303 were refused, and all of them came. The machines of the old run are gone, so its 87,119 stay unchecked.

**Cause.** There were two. The harness asks again at half the load's rate, together with every request that went unsigned, which is a second overload for a starved cluster. And a window that had shrunk returned to its resting size only when a batch was sent. Lookups, cancels and repeats of a closed stamp's IDs send none, but take room. So they went 32 at a time, for as long as no new request came.

**Fix.** Each dispatch gives the window its resting size, once five seconds have passed since the last sign of overload.

**Cost.** None. `none_lost` still fails for a signature that is refused at the first asking, and now says how many came at the second.

**Test.** `TestStoredSignaturesAreServedAfterAnOverload` in `internal/testing/sim`, and `TestASignatureThatIsOnlyRefusedAtFirstIsAViolationTooButIsToldApart` in `internal/testing/harness/load`.

State: fixed
