# One signature for each request ID

**Replaced** by [votes](votes.md).

## The problem

A FROST signature is random, so signing a request twice gives two valid signatures. A caller that retries must get the
first one back, through any coordinator, although coordinators keep nothing and parties may be forked or restored. The
seats of a stamp therefore have to agree on one signature for each name. There are two ways to do that.

**Kept shares** (rules 11 to 13). Releasing a share is the vote. Once all four members have released, the signature is
decided, and a later coordinator rebuilds it from the shares that they keep. It takes three one-way trips and no message
that the spend did not already need. But the quorum is those four members and no others. If one dies together with the
coordinator, three shares cannot show whether the fourth got out, and the request ends as `outcome_unknown`.

**Paxos on the signature.** The coordinator makes a signature and then has any four seats accept it. Any four can later
find it, so nothing is in doubt while four seats of the stamp live. It takes five trips.

We built both, and kept the first. Paxos is commit `171c951`, which the next commit reverts.

## The rival, as built

- The spend is the first phase. A share is a promise, and a seat that has voted gives none. Four members are a quorum.
- The second phase is one message for each batch, sent at once to all seven. The nearest four answers decide. It needs
  no fsync.
- That message carries what a publication used to. News of the choice is then only a ticket and a bitmap, so a party
  hashes and checks each result once, as before.
- A blocked coordinator prepares a higher ballot at once, as there is no hedge to protect. One that is pre-empted waits.

It adds about 300 lines. It leaves one advantage unused: its hedges could race, where ours must abandon each other. That
would help on a lane that is slow but alive, which none of the runs below has.

In 3,000 seeds of the simulator, with faults also aimed at the new messages, no ID got two signatures and no nonce was
reused. In 1,714 of them a takeover finished an earlier ballot's signature. A second 3,000, after rebasing, were as clean.
Each set had two seeds that were not signing again within 3 s, and so had 3,000 seeds of kept shares (619 and 620 at
`d3d6cf3`). In the rival's four, a coordinator had no stocked lane or a party had not fetched its keys, so those
requests never reached the second phase.

## In the simulator

`go test ./internal/sim -run xx -bench Sites -benchtime 10x`, with both designs on `93a6368`. Parties 1 to 3, 4 and 5,
and 6 and 7 are at three sites, with round trips of 20, 50 and 70 ms and a coordinator at each. A row is ten runs of
4,000 requests in four seconds, with one fault in each. The dead come back after 1.5 s, and callers retry until the
answer is final. Each cell is **kept shares / Paxos**.

| Fault | p50, ms | p99, ms | Signed after 250 ms | Told to retry | `outcome_unknown` |
|---|---|---|---|---|---|
| none | 23 / 43 | 54 / 104 | 0 / 0 | 0 / 0 | 0 / 0 |
| a member killed | 23 / 43 | 54 / 104 | 0 / 0 | 0 / 0 | 0 / 0 |
| three members lose power | 52 / 102 | 116 / 178 | 0 / 57 | 0 / 0 | 0 / 0 |
| a coordinator killed | 23 / 43 | 54 / 104 | 55 / 0 | 0 / 0 | 0 / 0 |
| party 1 and its coordinator lose power | 23 / 44 | 57 / 108 | 0 / 0 | 150 / 0 | 76 / 0 |
| party 4 and its coordinator lose power | 24 / 44 | 147 / 235 | 0 / 331 | 152 / 0 | 76 / 0 |

## On real processes

`oncesig-harness run --scale 0.1` (3,000 requests a second) on copies of `workloads/sites`, with 3,000 keys and the
durations shown; fault times shrink in proportion. "Machine loss" kills party and coordinator 1 at 3 s, and 4 at 11 s,
each for 3 s. The builds alternated for three rounds. The 32 cores were shared, with a load average of 107 to 301 in the
first round, 49 to 238 in the second and 24 to 49 in the third. Trust the third, which is this table.

| Workload | p50, ms | p99, ms | Within 250 ms, % | Refusals | CPU, us a signature |
|---|---|---|---|---|---|
| steady, 12 s | 25 / 46 | 60 / 109 | 100 / 100 | 0 / 0 | 2,226 / 2,641 |
| killed coordinator, 15 s | 25 / 46 | 58 / 110 | 99.94 / 100.00 | 2 / 2 | 2,217 / 2,579 |
| rolling restart, 24 s | 24 / 46 | 78 / 150 | 100 / 100 | 0 / 0 | 2,563 / 2,857 |
| power losses, 30 s | 63 / 108 | 195 / 279 | 99.38 / **98.61** | 0 / 0 | 2,476 / 2,778 |
| machine loss, 18 s | 26 / 47 | 100 / 182 | 99.97 / 99.76 | 19 / 1 | 2,068 / 2,443 |

The two noisy rounds, first and then second:

| Workload | p99, ms | Within 250 ms, % | Refusals |
|---|---|---|---|
| steady | 87 / 147; 71 / 128 | 100 / 100; 100 / 100 | 0 / 0; 0 / 0 |
| killed coordinator | 81 / 135; 62 / 129 | 99.91 / 99.99; 99.93 / 99.98 | 2 / 2; 2 / 2 |
| rolling restart | 377 / never; 118 / 164 | 97.09 / 88.85; 99.99 / 99.94 | 0 / 1,488; 0 / 0 |
| power losses | 565 / 795; 229 / 209 | 97.38 / 93.52; 99.14 / 99.65 | 66 / 797; 0 / 0 |
| machine loss | 332 / 492; 231 / 365 | 98.08 / 92.84; 99.16 / 97.55 | 23 / 3; 18 / 2 |

Kept shares had the lower p50 in all 15 pairs and the lower p99 in 14. They met the bar of 99% within 250 ms in 12 runs,
and Paxos in 10. No run failed a safety check, and none reported `outcome_unknown` (but see below). In the first
round of power losses, kept shares answered one attempt after more than a second.

Paxos took 11 to 19% more CPU in the quiet round. The CPU figures are those of batches of a few requests, in which the
messages cost far more than the arithmetic, and they fall as the machine gets busier and batches grow. They say nothing
about the cost at full load, where we did not compare the two and expect a smaller gap.

## Why kept shares stay

Paxos adds a round trip to the fourth-nearest seat to every request: 20 ms in the east, and 50 ms in the west or once
three parties are down. That nearly doubles the median, and it comes out of the 250 ms just when a failover needs them.
What it buys matters only when a member and a coordinator die together.

The price of our choice is real. Each such loss left 7.6 requests in doubt in the simulator, at 1,000 a second through
three coordinators. On real processes, at 3,000 a second through seven, 8 to 11 timed out. That is 3 to 8 ms of the
cluster's traffic for each loss. So the aim of under 1 in 10,000 holds if such losses are more than 30 to 80 s apart, and
**our machine-loss run, with two in 18 s, misses it** at 3 to 4 in 10,000. Those callers must send the message under a new
ID. They never get two signatures for the old one.

Putting coordinators on machines of their own leaves only the loss of a whole site. Paxos would be the better choice if
the sites were a millisecond apart, or if a new ID were costly to the caller. Neither design helps once fewer than four
seats of a stamp are left.

## Racing one name

The independent check sends some IDs through three coordinators at once. On four busy cores, up to 2.6% of a window's
repeats then took over 250 ms. The slow ones all had one message, and began at 134 ms: they were takeovers. Every member
had admitted all the bids, and each released the batch that it had ready first, so nobody got four shares. Since
coordinators send in step, that happened in 3% of races.

| Option | Takeovers in about 1,000 races | Slowest raced call |
|---|---|---|
| As it was | 34 | 217 ms |
| Take over at once on seeing a split | Not built: rule 13 demands the wait, since the rival may be hedging. | |
| Admit only the first bid | Not built: each bid would lose some seat, so none would win. It also changes rule 11. | |
| A batch waits for the lowest ticket that bid for its name | 5 | 198 ms |
| Contested batches all go in the order of their tickets | 0 | 96 ms |

Each row is one run of 50 s. The fourth fails with three bids: two wait for a third that some seat has refused, and then
race each other. The last is also less code. It has a winner whenever the batches finish within 60 ms, because a bid that
all four admitted was known to each of them before any released a rival. Between distant sites they may not, and the
takeover remains.

The simulator's races never split by themselves, so its test holds receipts back to force one.

## Drafts that gave two signatures

These were found by searching a small model, except the last, which is reasoning. The first three are scenarios in
`internal/sim/names_test.go`.

| Draft | How it fails | Now |
|---|---|---|
| A taker releases the seats that it does not need | The spend that it declared dead was only slow. It arrives, finds the name free, and completes. | Nobody lets go (rule 11) |
| A takeover uses the ballot of the coordinator's own earlier spend | The seats cannot tell the two apart, so they admit that spend after reporting no share for it. | A new ballot each time (rule 13) |
| Hedges race, and the first to finish is returned | Both complete and the coordinator dies. The seats do not know which one the caller got. | A hedge abandons earlier attempts (rule 12) |
| Paxos: a ballot proposes each signature that its hedges yield | Votes for one ballot differ, and the highest ballot no longer names one value. | The rival proposes once |
| Paxos: a taker signs afresh unless it sees a quorum of votes | One vote may be the only visible part of a quorum. | It finishes the highest vote |
| Paxos: a seat stores its vote as the result | A higher ballot chooses another signature, and that seat goes on serving the loser. | It stores only what it is told was chosen |
| Paxos: each hedge takes a new ballot | This is safe, but a request pre-empts itself whenever it is slow. | Hedges share the ballot |

## Wrong guesses

- We expected the doubt to show as `outcome_unknown` in the harness. It reported none. While the dead member might only
  be cut off, the answer is `retry`, and the final refusal comes after that party has restarted. The harness's callers do
  not retry a refusal, so the 16 to 22 timeouts of each machine-loss run, against 0 or 1 with Paxos, are where we believe
  it went. In the simulator, whose callers do retry, each of those requests was told to retry about twice first. A count
  of `outcome_unknown` alone flatters this design.
- We expected three trips to win on every tail. After a coordinator alone is killed, Paxos has fewer late requests (0
  against 55), because rule 13 makes the taker wait out a hedge that will never come.
- The rival's first takeover struck out a vote that did not verify, and signed afresh. That lets one lying seat hide a
  chosen signature, and an existing test caught it. It now refuses, as kept shares do with a spoiled share. The timed
  build had the first form, in a branch that only a liar reaches.
- We thought that the existing scenarios would guard the rival too. Of four planted breaks, answering on a single vote
  passed them all, and needed a test of its own.

## The referee

Two calls may race for one name. The lowest-numbered member that their lanes share is the referee. While it has one call's spend under way, for 40 to 150 ms at most, it refuses the other's. So one call gets all four shares, and the other waits for the result.
