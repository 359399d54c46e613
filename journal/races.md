# Making the safety workloads able to fail

**Stands.** The code is in `internal/testing/harness/races`.

## Problem

With witnessing removed, the five fault workloads that were tried still passed. A restored party first surveys its
witnesses and discards what they say is taken, so no draw was ever refused. No workload cloned memory, and a fork, being a new
incarnation, shares no lane with its original. `clones-race` claimed that two clones raced for one reserve, but its routes
let at most one of them reach five witnesses.

## Racing draws

A survey is advice, so the harness answers it falsely until a witness has refused that run once. This applies to every
workload with a restore or a fork, and costs the party one pause. The first version rewrote the witness's reply in place. It
silently stopped working when links moved to datagrams, and the new check that demands a refused draw is what showed it.
The harness now answers ahead of the witness.

Sending first was not enough, since the lie goes over TLS and the truth by UDP. On full cores, a party read the truth first
after one restore in nine, and discarded its nonces with no draw. `split-brain` has one such restore, so it sometimes ended
with "0 of 0". The harness now follows the lie with a challenge, and holds the witness's messages until the party has answered that.

Reuse in a broken build needs both runs to spend the same pair, which at a twentieth of the peak happened as few as twice.
So the checker also fails a stored block that is leased without a grant, or into a second lane.

## Memory clones at the peak

| Option | Verdict |
|---|---|
| `fork(2)` | A Go process does not survive it. |
| Replay one party's inputs into a second, as the scripted attacks do | Runs on one thread with no real disk, so it was not tried at the peak. |
| Two parties in one process, in lockstep until the split (chosen) | Same incarnation, random stream and clock readings. Their jobs run on real threads and end in one step. |

No dishonest coordinator is needed: each copy leases the same block to its own coordinators. A batch counts as a rival only
if both copies published the same commitments, so twins that drifted apart would fail the run.

## Results

30,000 requests a second from 10,000 connections for 40 s, on one 32-core machine that was also running other work:

| Workload | Build | Refused | Commitments reused | Key shares solved |
|---|---|---|---|---|
| `racing-draws` | real | 8 of 8 rival draws | 0 of 4,640,035 | 0 |
| | a refusal counts as a grant | | 61,424 | 3,001 |
| | a witness does not record the draw | 0 of 291 | 52,876 | 14,231 |
| `memory-clones` | real | 29 of 68 rival batches | 0 of 4,947,897 | 0 |
| | a member claims only its own nonces | 0 of 2,831 | 69,006 | 0, as that takes three uses |

These runs signed 24,000 to 29,000 a second and missed their latency windows. The machine was saturated, and in the one
run that recorded it the harness itself sent 2.5 s late, so they say nothing about latency.

The real build saw few rivals, where the broken one saw thousands. We think that a refused coordinator gives the block up.

## A wrong guess

`memory-clones` first demanded one signature for each ID, and 24 IDs of 1.2 million got two. With a cloned party in both,
{1a,2,3,4} and {1b,5,6,7} share no member that remembers both, so no protocol that signs with four parties can promise that.
The design never did, but the threat model said so only of broken parties. The workload waives that check while the clones live.
