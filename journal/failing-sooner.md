# Noticing a failure sooner, and hedging less

**Stands.** The code is in `internal/peers/presence` and `internal/coordinator/judge`.

## The problem

Two traces from separate machines pointed in opposite directions. When three machines died, the first hedge came 100 to 160 ms after the lost batch had left, which with a new lane of 100 to 150 ms is too late. Yet near a cell's capacity coordinators hedged batches that were nearly done, in bursts, while signers were a third idle.

Both came from what a heartbeat meant. A beat promised the next within 30 to 78 ms, so the time to notice a death varied by 48 ms, and the threshold had to be low to make up for it. And a beat that waited in a queue counted as a silence.

## Each change

Simulated figures are the worst of ten seeds, unless they say otherwise.

| Change | By itself |
|---|---|
| A party whose cell has clients beats every 24 ms. One party is silent after 96 ms, where it was 67, and several together after 36. Hedges leave at once, and are looked for every 4 ms in an outage. | `three-machines-lose-power` went from 99.6% to 100% (two seeds before, ten after). On machines, a coordinator's oldest lost batch was hedged 111 ms after it left, of which 60 are the lane's own time. A party that does not sign costs a tenth more at 1,000 requests a second. |
| A queue that grows but moves is no silence | Made with the row above. It took `flood-full-links` from 21,000 down to 10,300, since nothing now held a flood back before the window did. [Surges](surge.md) cured that, to 29,600. |
| That a party does not hear a coordinator counts only once four others have heard something later | `one-machine-sends-late` went from 97.3% to 99.4%. The coordinator had hedged three times, always to parties whose bad news was still on its way. |
| A coordinator that stops hearing its parties tells its callers after 36 ms that it will be slow. It refuses nothing until 144 ms. | With UDP shut on three 8-core machines, the window went from 97.96% to 99.73%. |
| A party's silences count against its lanes, and fade in a second. Before, only those over 134 ms did. | With 30% of UDP lost on three machines, 96.2% became 96.7%, which is within the noise. |
| A lane is avoided if one of its members accuses another, whoever is right. A lost batch is awaited for twice its lane's time at most. | `three-withhold-receipts` went from 51% to 80% |

At 190,000 a second on 4-core signers, the three gateways together then hedged 91 batches in 25 s. Before, one gateway had hedged 117,000 requests in two runs at 160,000.

## An accident that had hidden a weakness

`three-withhold-receipts` fell to 0.3% in one seed when [light loads stopped being shared out](staying-home.md#sharing-out-too-readily) for a stall. Sharing out had been trying many lanes at once, by luck. Without it a coordinator tried one lane every 740 ms, since batches that it had awaited in vain raised its idea of the usual time. Bounding that wait gave 26%. The rest came from a sounder inference: an accusation does not show who is at fault, but it does show that no lane with both parties works.

## What is left

The first second of 30% loss on three machines is still bad. Parity follows a five-second average of loss, and until it has caught up every lane with such a member stalls now and then. A faster meter was not tried.
