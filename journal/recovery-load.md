# Recovery that caused a collapse

**Stands.** Recovery is still paced, but its load was [only half of the cause](staying-home.md).

## The problem

The first run of moving calls on seven 4-core machines (V was 77 us) went well until three of them lost power. The other four then signed 5,000 to 15,000 a second of the 30,000 offered, and stayed so until the three returned. The worst 10 s had 0.9% in time, and 228,608 requests were never signed. Every simulated case had passed.

Each machine ran a party and a gateway, and lost over a core to the network's tunnels. The load came from the harness's default, some dozens of SDK clients. With three machines gone, the rest had about a tenth of their CPU to spare. `f6f2fef` collapsed there too, though less: 11.7% in time.

## What the profiles showed

| In the three seconds after the fault | Cost |
|---|---|
| Callers handed over 13,000 answers at once, and gateways verified each | 15% of a core at each gateway |
| Parties read the disk to compare each with the result that they had | 20% of a core at each |
| Abandoned tries left orphans, which members verified up to four times, at 5,000 a second | a third of a party's CPU, for as long as the overload lasted |
| Each refused call was tried about six times | 170,000 refusals a second |

The first two tipped the machines over, and the last two kept them there. The SDK's limits were for each client, so many clients together had almost none.

## What was changed

| Change | By itself |
|---|---|
| Retries and moves share a budget, which new calls and successful retries fill | In the SDK's model, with 75% refused: 4.7 tries a call became under 1.25 |
| Only the newest 100 ms of answers are handed over at once, and the rest over four seconds | A quarter of the burst's rate |
| Parties compare a copy of a recent result in memory | Not measured alone |
| Orphans are verified once, at 500 a second, and 40 while spends queue | Not measured alone |
| Third tries and hand-overs yield to new calls at the coordinator | Not measured alone |

With all but the orphans' pace, the same fault gave 98.3% while being profiled, then 99.6% without, and no request went unsigned.

## What is left

The margin is still thin. Twenty minutes later, on the same machines, the median in calm had risen from 48 to 60 ms, and two runs with many clients gave 42% and 56%. They recovered within 7 to 13 s, while the machines were still away. With one client for each gateway, the runs that followed gave 99.68% and 99.78%. A gateway's cost is mostly for each message: 64 us a signature with few clients, and 116 to 128 with many.

The simulator's loaded cases give each party a speed, but charge nothing for refusals, hand-overs or orphans, and share no machine between a party and a gateway. That is why they missed this.

## When UDP is shut on three machines

This is as hard as their death, and then harder: half a second later their links come back over TCP, dial extra connections, and deliver their backlog.

| Change, in order | Worst 10 s of `udp-shut`, one run each |
|---|---|
| None | 63.0% |
| A lossy path counts three times in a lane's rank, and does not start the sharing-out of load; a party that fell silent is held against its lanes for 3 s | 76.0% |
| A slow batch is hedged only on a lane that avoids the delay | 78.9% |

Those windows hold the workload's second fault, 30% loss of UDP on three machines. Traces showed coordinators spreading batches over every impaired lane, because time for repairs had passed for a queue at the parties. They also hedged 1,500 requests at a time on to the same busy members. Both have stopped. What remains is two to four seconds in which the four sound machines are short of CPU. We first credited them with taking the simulated `one-machine-sends-late` from 96.8% to 99.5% in its worst seed. That was wrong: the gain went away when the members' confirmation of challenges was taken out ([clones-and-faults.md](clones-and-faults.md)), and the case is a known miss again.
