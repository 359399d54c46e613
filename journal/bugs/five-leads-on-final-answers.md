# Five leads on final answers

**Found by** model testers' records, in which none was traced. Two more runs on real processes looked for the first four: one with damaged and mixed disks, and one with forks, cuts and races with cancels.

| Lead | What the runs showed |
|---|---|
| A lookup by ID gave the signature after `message_needed` | Once, among damaged disks. Between the two answers, hosts put older copies of `results/` back at several parties. The record does not show which one answered. A disk that a host has hidden is the [threat model's](../../docs/guarantees.md#what-is-not) exception, and no party can know of it. |
| A returned signature was lost among forks | 32 were. All were made within the seven seconds for which four forks had a side of their own, and those forks' disks were then deleted. That is the manual's case in which every disk that held a signature is lost. |
| `never_signed` or `not_found` after `outcome_unknown` | None of 147 cases. It was seen on a build in which a timer gave `outcome_unknown`. That [now takes](../only-proofs-are-final.md) all seven parties' word that they have no seat, and the other two take four open seats. |
| 127 lookups kept getting `retry` after a load | None of 19,232 calls about closed IDs did. The old run was not kept, so its cause is unknown. While its stamp is open, a lookup of an unfinished attempt is [in doubt by design](lying-signer-denies-signature.md), and says so. |
| A read-only client's cancel got doubt, and not `denied` | By reading only. Its ID was of the old epoch and its key of the new one. A party that lacks a key cannot tell its group, and so cannot judge the client. It [cancels nothing](old-id-with-successors-key-called-unknown.md), and the refusal says that. |

State: no bug
