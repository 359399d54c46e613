# Seven distant coordinators that were all flooded shared a cell unevenly

**Found by** the model of the coordinators' windows. Its test had passed on a lowered floor.

Seven coordinators, 70 ms from a cell that signs 200,000 a second, are each offered 90,000. Each should sign at least 22,000. They signed from 19,500 to 57,100.

**Cause.** The coordinator that is first in each beat meets about 10 ms less queue than the last. A bonus for small windows works against that, but it was too weak where windows are large.

**Fix.** A window gives up a further 12% for each doubling above a size of 2,048. The seven now sign from 24,600 to 33,700.

| Tried | Result |
|---|---|
| Twice the bonus at every size | Slow parties took 270 ms, against a bar of 250 |
| 7% above 1,024 | Even shares, but a flood on full links signed too little in its first second |
| 12% above 1,024 | The queue fell so low that one window grew freely, and took 90,000 |

Shares are still not equal. Over 16 cells of 35,000 to 400,000 a second, 1 to 120 ms away, the least share rose in eight, stayed within two points in six and fell in two. It is now 36 to 95% of an even one, where it was 37 to 95%.

**Test.** `TestEachDoorGetsItsShareInTime` in `internal/coordinator/admit`.

State: fixed
