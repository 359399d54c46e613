# Four stalls of early builds were never traced

**Found by** runs of [key generation](../key-generation.md), [the SDK](../public-api.md), [the harness](../harness.md) and [the simulator](../simulator.md). Nothing was recorded that could show their causes, and we still do not know them. We tried each case again, at a twentieth of the peak or less, on four shared cores, and none showed.

| Then | Now |
|---|---|
| Signing was late for 14 s while keys were made one at a time, beside other test suites | 2,360 keys in 15 s, beside 1,000 requests a second: 99% or more were in time in every second |
| With a small pool, 23,000 requests failed after seven freezes of all parties | With a pool of 20,000 and 1,500 a second, none failed, and all were in time from the second after the last freeze |
| A run signed nothing for most of 14 s, when removing a few files took 0.8 s | No signature is given without two syncs, so a machine whose one disk stalls must stop. Reports now show that. |
| One 5-of-9 seed stalled, before leases were mended | CI runs 5,000 seeds of all shapes, each of which must recover |

One cause of stalls on a busy machine [has been found since](busy-machine-one-thread.md), and may have been that of the first and third.

State: untraced
