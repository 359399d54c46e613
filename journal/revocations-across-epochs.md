# A successor obeys what its predecessor revokes

**Stands.**

## The problem

An old epoch that is restored from before its handover does not know that it has a successor. If no coordinator's note knows either, `policy await` succeeds there, and the successor goes on signing. Only the handover compared the two epochs' policies, and it had ended. A saga shows it in one line:

    save A; succeed; handover c1; wipe c1,c2; restore e1 A; start e1,c1; rest; revoke first c1; install c1

A revocation is no record that could be copied, as a freeze is. It is something that four policies do not allow. And four old policies do not allow a client that the new operators have just added, either.

## Options

None but the last was built, so the reasons are argued.

| Option | Why not |
|---|---|
| `await` fails if its operator's own record has a successor | Nothing could then be confirmed between signing a successor and installing it, which may be days. It also misses a revocation that was confirmed earlier, and that only a stopped coordinator has kept. |
| Compare policies in every handover, and before a retirement | The key signs until someone runs one. |
| The old policies bind the successor wholly, until the retirement | The least code. But the manual lets the new operators grant once the handover has ended, and they would need four old ones for at least a day. |
| The later policy wins, by its version | Any unrelated edit in the successor would end the revocation. |
| **The old policies bind it only where they forbid what the party's own policy carried over** | Chosen. |

## The design

- The relay passes on the old epoch's policies as nine more topics. So they are in a coordinator's first listing, and the party's gate waits for them.
- A party keeps one *carried* policy of its own. That is its present one until the handover ends, and later any that the old policies wholly allow.
- It refuses what four old policies forbid and the carried one does not. One line in `Gate.whose` does that for clients, groups, keys and approvers.
- The retirement ends this. So `succession check` and `manifest revise --retire` fail while a party's own policy allows such a thing.

## What went wrong

The first version asked the keys' store at each start whether the handover had ended. After a power cut it said no for a moment, and two of three parties then took a new grant for a carried one, and refused it. The file now says so itself.

## Limits

- A party that loses its disk takes its present policy as the carried one. Until the retirement it then refuses what the successor alone has granted, which is the safe side.
- A client that only the old epoch revokes keeps any group that the successor alone gave it.
- A revocation that first reaches a running node after the retirement has no effect.
- A cap on keys that is lowered in the old epoch holds up the retirement, and binds no party of the successor.
