# A forked party lets an ID be signed after its cancel said `outcome_unknown`

**Found by** a second reader, who saw that the SDK's promise about that outcome had been weakened. It is restored.

**What holds.** A cancel gives no outcome until four parties have replied to it. Each has then marked the name, or is bound to another message, or has no seat. Every lane has one of them, so no split, however long, lets the ID be signed afresh. `TestEveryFinalAnswerIsTrue` and `TestNoSplitLetsACancelledIDBeSigned` check that.

**How it shows.** Party 1 is forked, and its copy replies to the cancel together with parties 5 to 7. The original is cut off with parties 2 to 4 and another coordinator, and there the request is signed. It gets one signature, and `never_signed` is never said. The same holds for the IDs of a removed cell that still runs, at a coordinator that has forgotten it.

**Cause.** The cancel's side sees just what it would if party 1 had restarted and three had died. Rule 31 wants a final answer then.

| Option | Verdict |
|---|---|
| Say `retry` until the seats that are out of reach have closed by their age | Every cancel after four restarts would take ten minutes, and the seeds allow 35 s. It also trusts the clock of a host that has forked its party. Not built. |
| Seats stop signing when they lose touch with the rest | The far side has four parties, and is owed service. |

[A cancel that brings another message](bug-cancel-with-other-message-then-signed.md) fails without any fork.

**Test**, expected to fail: `TestNoForkLetsACancelledIDBeSigned` in `internal/testing/sim`.

State: open
