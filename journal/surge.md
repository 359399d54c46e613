# A surge on full links

**Stands.** The code is in `internal/coordinator/pick`.

## The problem

In the simulated case `flood-full-links`, twice the capacity arrives at once, and the parties' links are the limit. Every second but the first met the bar of 28,000 signatures, and the first had 21,000 to 27,000.
A trace of each link's queue showed three faults in its first 300 ms.

- All coordinators stayed on their nearest lane until a queue was reported. After 100 ms one party had 139 ms of work waiting, and two had none.
- Beats wait behind batches on a full link, so the queue passed for silence. Up to 5,800 requests were hedged, on to links that were full.
- The queue also passed for distance, so windows grew two or three times.

All three come from learning of one's own load through the parties. The coordinator knows its rate of arrivals at once, so it now acts on a leap in that.

## Each change

Figures are the first second's signatures in thousands, over ten seeds.

| During a surge | Worst | Mean |
|---|---|---|
| Nothing special | 23.2 | 25.0 |
| Share the load out at once | 16.1 | 23.6 |
| ... and hedge only a member whose own beats have stopped | 28.0 | 29.3 |
| ... and choose the lane again for every 256 requests | 28.7 | 29.8 |
| ... and let no lane's distance grow | 28.9 | 30.2 |
| No notion of a surge: small batches while sharing out, and no such hedges while crowded | 24.9 | 27.1 |

We expected the first change to be the cure, and alone it made things worse. In those trials small batches were used whenever load was shared out. They are kept to the surge, so that a lasting
heavy load has batches as large as before. The worst seed then has 28.8, and 29.3 with the faster heartbeats that came at the same time.

## The price

For up to a second after a gateway's load leaps past 8,000 a second, batches go to far lanes too. One that is lost between live parties was hedged late, until [a later change](scouts.md).
