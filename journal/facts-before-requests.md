# Facts come before requests, from every link

**Stands.** It adds to [the memo and its gate](facts.md). The code is in `internal/party/admission.go`, `earlier.go` and `freezes/intake.go`.

## The problem

A gate made a party wait for the facts of the coordinator that asked. Testers asked through another one, and got [a second key](bugs/gate-delays-tallies-label-gets-second-key.md) and [a frozen key's signature](bugs/frozen-key-signs-beside-coordinator-that-kept-it.md). Yet a party cannot simply wait for every coordinator, since any may be down or lying.

## Waiting for other coordinators

| Option | Verdict |
|---|---|
| Stop while tallies prove a loss | A proof can be shown for ever, so one dishonest coordinator would stop all signing. |
| Stop for a minute while any linked coordinator is unread | It needs no proof, so any liar or thin link costs every start a minute. |
| **Stop in the first minute, while tallies prove a loss** | Chosen. It ends early once every listed coordinator has been read, or freezes that are lost for good would cost every start the whole minute, as two tests showed. |
| **Go on stopping until one coordinator that gave a proof has been read** | Chosen too. Tallies follow a freeze by a heartbeat, and are sums, so the weight can be made up before the newest record has come. Our first form waited for every such coordinator, and failed `TestACoordinatorThatWithholdsWhatItListsHoldsUpNoOther`. |
| **Give every listed coordinator 0.5 s to link up, and 2 s to be read** | Chosen too. No tally counts revocations, and without it the first coordinator to dial wins: a saga with one 80 ms away signed with a revoked key. We first waited a second for links, which failed a test that restarts every party and asks a second later. Even half a second failed four tests of rolling restarts, so a party now skips the wait once it has all that a ready peer has. |

What is left: a coordinator that links later than half a second, a note that takes over a minute to copy, and a peer that lies that it is ready. With over 40 coordinators, each dials less often than that.

The sagas had missed all this, since their notes had one page, and the ledger bound a call only by its own coordinator. They now have `heap` and `far`, and a party that starts must know what a coordinator beside it does. On the code before, they find all three faults and the revocation.

## A freeze that cannot be written

The plan was to keep a second table of what the log has, as after damage. But that takes a reading of the whole log at the first failure, and would count the remains of the failed write. A list of the unwritten records is smaller: every write begins with it, and whatever speaks for the disk looks whether it is empty.

## What an old epoch can revoke

A right is revoked if four old policies forbid it, and the party's carried policy allows it.

| Option | Verdict |
|---|---|
| Keep every version of the old policies | Unbounded, and an old operator chooses how many. |
| Keep a set of the rights that were granted anew | Rights are not a set: there are wildcards, limits and approvers. |
| Mark new grants in the signed policy | It would outlast any disk, but needs a format, and still misses what both epochs grant later. |
| **The carried policy is the party's own, less what neither it nor four old policies allow** | Chosen. `policy.Carry` already computes that, if the last carried policy gets four votes. It also takes the word of a twin, or of four peers, for a new cell or disk. |

The result is no longer a file that an operator signed. That costs nothing, since a signature never showed which version was the carried one.
