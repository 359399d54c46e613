# A party that returns is avoided for seconds, because it took time to start

**Found by** a trace of `machines-lose-power`.

The far site stayed on a lane of 70 ms for two seconds after its own was stocked.

**Cause.** A party is silent between opening its links and reading its disk, and the judge took that for a stall.

**Fix.** The judge passes over a party that is not ready. [The other causes](../returns.md) of late calls at a return were mended with it.

**Test.** `TestTheTimeThatPartiesTakeToStartIsNotHeldAgainstThem` in `internal/coordinator/judge`.

State: fixed
