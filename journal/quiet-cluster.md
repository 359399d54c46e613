# Batches in a quiet cluster

**Stands.** The code is in `internal/coordinator/admit`.

At 1,000 requests a second over seven coordinators, every signature was its own batch, with its own wakes and syncs. It cost 46 to 61 V, twenty times the cost at the peak.

Waiting up to 16 ms for company halves that. But a caller that sends its next call only after an answer gains nothing from the wait, and a probe slowed such a caller from 481 calls a second to 68. So the coordinator must tell the two kinds apart.

| Test for callers that wait | Verdict |
|---|---|
| Most calls come within 5 ms of some answer (the probe's) | At 400 a second, 86% of Poisson arrivals do so by chance. Not built. |
| The same, but each answer explains only one call (kept) | Chance then explains fewer. One call in ten must be unexplained before batches are spaced. |
| 32 calls in a row found no other under way (kept too) | Catches one distant caller, whose next call comes more than 5 ms after its answer. |
| See whether spacing lowers the rate | It would have to slow them to find out. Not built. |

Several callers that each think for over 5 ms are taken for an open load, and wait up to 16 ms. The SDK is told only the spacing that load and distance call for. If it were told this one too, it would send on the beat, and its calls would no longer follow their answers.

Our first test of this showed no gain, and we changed the threshold from a fifth to a tenth before we saw why: the simulator's blocks held so few nonces that every batch was split. We kept the tenth, unmeasured.

With this and the links' single loop ([wakes.md](wakes.md)), one run cost 23.3 V. The probe had given 30 V for spacing alone.
