# Whose word each guard of a revision or succession has

**Stands.** The code is in `internal/ops/cli/admin`.

Model testers found that several guards passed on silence, or on the word of one cell. This is what each rests on, and the options that were turned down.

| Step | Whose word | Why that is enough |
|---|---|---|
| Signing a revision | Four parties, and the operator's own record | Any two sets of four operators overlap |
| Signing for a successor | The same, with a record of its own | The same |
| Passing over an epoch | Four old parties, or four of that epoch | A handover's end takes four old parties and all new ones |
| Dealing | The old party's manifest, and its twin in the second cell | That cell is the one that could go on to make keys |
| Ending a handover | Every new party, on the courier's revision | None of them lets in a coordinator that the revision removes |
| Retiring | The certificate of the end, and each operator's check in every cell | Results and journals belong to a cell |

## Following or refusing

A successor holds a revision of the old epoch, which can go stale. Nodes could follow the later revision by themselves. But new parties would then obey the old operators' admin keys, which a succession may be held to get rid of. A restarted coordinator would also have a moment in which it knew only the stale cells. So a stale successor is refused, and one revision mends it.

The other direction is safe: the old operators sealed the successor, which can already stop the old parties. So they honour its removals, and after step 5 there is one manifest to revise.

## Checking other cells

The first idea was to repeat `--old-config`. That needs every cell's data directory on one host, and cells exist to be on different hosts. Asking the twin over the network would have put the audit's reader into the party. So each host writes a small file, unsigned, since it passes between one operator's own machines.

## Passing over an epoch

Two gaps were left at first, and [are closed](bugs/unfinished-evidence-goes-stale.md). What remains takes four parties of one epoch that are rolled back to before the handover's end while the other three are down. That looks just like an unfinished epoch with three parties lost, which must be rescued.
