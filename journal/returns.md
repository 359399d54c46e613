# What kept calls late when machines returned

**Stands.** The code is in `internal/coordinator` (`flight/leases.go`, `pick`, `judge`), `internal/party/refill` and `internal/keys/store`.

## The problem

When three machines return, every lane but one is new and empty. There are seats to spare again, so a vote crosses the old lane a second time, and the far site's calls go from 120 ms of distance to 140. They then take 180 to 200 ms, and any hiccup makes thousands late. An earlier trace found them there for seven seconds, and no return of eight without a late spell.

So the aim was to get that site back to its own lane soon, and to keep the cores free until then.

## The changes

| Cause | Change | By itself |
|---|---|---|
| Parties stocked bare lanes in a fixed order, and the far site's came last | A lease says that calls await it, and its lane is refilled first | That lane had no nonces for up to 7 s. It is now stocked 0.8 to 1.0 s after the return. |
| A power loss cost the unsynced log of shares, so a party made 60,000 keys' shares again | The log is synced | That was 1.2 core-seconds at each party, and 1.1 s until it was ready. Its first batch now comes after 0.5 to 0.9 s. |
| A lane's cost counted its distance once, and a brief queue shared a light load out over far lanes | It counts twice. A light load goes farther only as a heavy one does, by the near parties' lasting queue. | Not separable from the noise |
| **A party's start counted as a stall.** It opens its links, and is then silent for 120 to 250 ms while it reads its disk. | A party's silences count only once it is ready | See below |
| Spare refill took a third of a core at all seven parties at once | It takes a ninth for 2 s after lanes form | Not separable from the noise |

The fourth was found only once the first was mended. The near lane was stocked at 0.8 s, and its coordinator stayed on the far one until 3 s. The start had given that lane a risk of 250 ms, which halves in a second. It also passed for an outage, and for stalls being usual, and so had 8,000 signatures a second proposed whole.

[The runs](runs/speed-of-0.9.0.md) have all of them together.

## What failed

- **Keeping every light load near.** The throwaway did so outright, and counted distance twice in the test for sharing out. Far parties then got nothing even from a load that the near ones could not sign: the simulator's `flood-full-links` signed 23,177 a second, where 28,000 are needed.
- **Keeping a leap near** cost that case 1,000 to 5,000 signatures in its first second.
- **Going far only where some party's queue is clearly shorter.** It showed no gain, and one seed in five of `TestCellsCarryEachOther` had half a second at 70%. So did one of another variant, so that case has such spells by chance, and they are not traced.
- **Always restocking gently.** A lane's stock would take some 45 s to come back in place of 15, by count, and the workloads' second fault comes after 20.
- **Syncing the shares hid two planted breaks.** One test had relied on a power loss to make a party rebuild its shares, and another on the loss of a share to show that its transcript was unsynced. Each now does that itself.

## What is left

For its first second, a return still leaves the far site about 50 ms to spare. To declare only the old lane until another is stocked would add 20, but IDs would stay in doubt if a member then died.

A coordinator that has restarted gets few sessions back, and runs on one thread. When others then died, it took 60 to 80 ms to widen under the rush of connections. We had seven connections in a row widen it at once, and took that out again: [the same idea](surge-threads-for-connections.patch) had shown no gain, and `coordinator-restarts` stayed within its old range.
