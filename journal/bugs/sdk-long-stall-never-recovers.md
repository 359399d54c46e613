# After a stall of two seconds, an SDK client's thin uplink stayed jammed

**Found by** reading. It was left over from [an earlier fix](sdk-uplink-never-recovers.md), and was shown only in the SDK's model.

**How it showed.** The calls filled 70% of the uplink. After a stall of 2 s or more, all were late for as long as the load lasted. With three coordinators the queue went on growing.

**Cause.** The SDK knows a jam by its late answers. Behind so long a queue it replaces each connection before any answer comes, so every coordinator only seemed silent. Retries then went as free probes,
and first tries moved for free from one coordinator to the next.

**Fix.** While no coordinator is heard and 16 first tries are out, those are the probes, and retries wait. While the tries that replace others meet silence more often than answers come promptly, a move comes out of the budget for retries.
The model recovers about 25 s after a stall of 3 s, which is about what the link's spare room allows.

**Cost.** When all of a caller's coordinators have been silent, its calls move more slowly until prompt answers outnumber the lost tries.

**Test.** `TestACallerRecoversFromAStallOfItsThinUplink` in `internal/caller`, with its stall of 3 s.

State: fixed
