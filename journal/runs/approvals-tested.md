# Approvals, listings and two cells on real processes

A model tester, who wrote none of the code, recorded what clients sent and got back while nodes failed, and checked that against the promises. It used [the earlier recorder](votes-tested.md), with [these further additions](../cases/record-approvals.patch). The runs shared seven cores with much other work, so **they judge answers, and not times.**

## What was found

| Finding | State |
|---|---|
| Slow links for 3 s, and then three parties' deaths, left 127 of 2,978 IDs in doubt for good, though no coordinator failed. The manual said that one must die. | [Open](../bugs/lapsed-ballots-leave-doubt.md), and the manual is corrected |
| While one party puts a run of new keys off, the others deal for every run that is given up. After 10 s of that, 1,000 keys on secp256k1 came 21 and 31 s after the fault's end. Ed25519's took 0.8 s. | Reported. Skipping those dealings gave 8 s, in one run. |
| The first `races --binding bip445` made no key in 230 s, with six parties busy and one idle. The next made them in 10 s. | The same cause is inferred. |
| `unheard` named three parties for a minute after their return, while they copied signatures. | The manual now says so. |
| A cell that helped another made its own callers late for a second, in the simulator. | Fixed in `a27f3863` |

## The 67,000 IDs in doubt

In [that run](../where-the-time-goes.md)'s sample of misses, 909 of the 915 that ended in doubt were made before the first three machines were back. They were refused as overload, and asked for again only after three others had lost power. No four of their seats were left, which the manual allows. The other six were made with all up, and look like the first finding. The promise of 250 ms was broken throughout.
