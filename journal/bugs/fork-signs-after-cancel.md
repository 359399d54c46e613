# A forked party lets an ID be signed after its cancel said `outcome_unknown`

**Found by** a second reader, who saw that the SDK's promise about that outcome had been weakened. It is restored.

**How it showed.** Party 1 is forked, and its copy replies to the cancel together with parties 5 to 7. The original is cut off with parties 2 to 4 and another coordinator, and there the request is signed. It gets one signature, and `never_signed` is never said. The same holds for the IDs of a removed cell that still runs, at a coordinator that has forgotten it.

**Cause.** The cancel's side sees just what it would if party 1 had restarted and three had died. Rule 31 then demanded a final answer, and we saw no fix under it.

| Option | Verdict |
|---|---|
| Say `retry` until the seats that are out of reach have closed by their age | Every cancel after four restarts would take ten minutes, and the seeds allow 35 s. It also trusts the clock of a host that has forked its party. Not built. |
| Seats stop signing when they lose touch with the rest | The far side has four parties, and is owed service. |

**Fix.** The demand was the fault. Now [only proofs are final](../only-proofs-are-final.md): a cancel has an outcome only from four cancelled seats, or from all seven parties. The copy's side says `retry`, in doubt.

**Test.** `TestNoForkLetsACancelledIDBeSigned` in `internal/testing/sim`.

State: fixed
