# Signed files that only move forward

**Stands.** The code is in `internal/peers/relay`.

## Problem

A signature says who, never when, and `f6f2fef` believed old files in five places. Each had a failing case.

| What was believed | What happened |
|---|---|
| Policy files in the shared folder | `succession policy` signed a client back in that all seven had revoked. |
| A party's own disk, for the other operators' policies | One restored host served stored signatures to a revoked client. |
| The host's manifest file | A restart undid a retirement, or readmitted a removed coordinator. |
| Four signatures on "revision 2" | A cluster that three of its cards' owners never joined could be pinned. |
| Four admin keys | They could hand every key to new parties, leaving one log line. |

## One relay for all of it

The policy relay already fetched whole files from one peer at a time. It now lists editions (version and digest) of
policies and manifests, and a starting party waits until it has everything in three peers' listings. That replaced a field of
the heartbeat, which had vouched only for the party's own policy.

Rival revisions are the hard part, since the winner may lack a removal that the loser has. A party keeps the winner and
each loser that removes something more, so what it holds can always be proved to a peer. The other way, a stored list of
removed cards, is smaller but cannot be relayed without trusting the relayer. It was not built.

A revision made by `f6f2fef` lists no removals, so there only the higher number protects one, until `manifest revise --removed-since`
lists it. Parties could infer removals from pairs of revisions, but `f6f2fef` let a card be added again, and they would then lose it.

## How a command learns the latest

| Option | Verdict |
|---|---|
| Files in the folder, checked against digests that parties sign | A departed operator's latest file may exist only on the parties, and then the command can never finish. |
| Policies in `status` | Any stranger could read them, and an answer could be replayed. |
| A call with a challenge, which returns answers and files (chosen) | It costs one RPC. Policies go only to an operator's admin key; a newcomer proves itself with the signed successor. |

This overturns the choice in [revocation.md](revocation.md), which held that replay gains nothing. It does once an operator has
let the client back in: the old files and old acknowledgements still said "withstands 3".

At first `manifest revise`, `manifest sign` and `succession draft` asked only when they knew the cluster's URL, and otherwise
printed a note. We thought that safe, since the parties keep removals whatever is signed. It was not: a rival built on an old
file could still win by its digest, and drop a cell or a coordinator that the true revision had added.

| With no URL | Verdict |
|---|---|
| Refuse, unless `--offline` | Chosen for a succession's draft, which needs the running parties anyway. For a revision it would break the steps of `f6f2fef`'s manual, and teach operators to pass `--offline`, which checks nothing. |
| Ask the parties directly | Chosen for `manifest sign`, in the end. We first thought that a party would have to answer strangers. It need not: a signer has its admin key, which the manifest lists, and shows it in TLS on the party's own port. The old manual's steps still work while four parties are up. |
| Each signer checks its own copy, and the last revision that it signed | Was 0.3.0's default, and is now what `--offline` checks. Any four operators include a signer of the latest one, but that one may have lost its record, or signed with `f6f2fef`. Four operators with stale copies signed a rival while the parties that knew better were up. |

## Forgeries in the shared folder

A review followed the succession guide with forged files in the shared folder, and `test/succession.sh` now does so too.

- Operators compared a successor's ID, which does not cover its coordinators or addresses. They now compare the digest too.
- They signed the retirement's draft unread. Each now drafts it itself.
- Coordinators installed the retirement unchecked. An older revision in its place stopped nobody, and hid the old parties from `status`.
- The checks were `test` commands, which print nothing, and in a terminal stop nothing. A client would have pinned any manifest.
- A client's list of keys was confirmed by its length, which a repeated line keeps.

## Counting a revocation

The old count took, for each lane, the members that held a revoking policy of a member. With seven files given and one party
down it printed "0 of 7 parties hold" and then "withstands: 3", both true. Now that a party refuses whatever four policies
forbid, the count is simply the parties that hold four, less four. The simulator's test that one host fewer fails and that many
succeed passed unchanged.

## The compiled gate

The old check asked each of seven policies, behind a one-entry cache that turned off once any key was disabled. The gate now
folds all policies into a set of objecting operators for each client and group, and for each key. These are from
`BenchmarkMaySign` on a busy EPYC:

| Policies | One judgement | Compiling, once for each change |
|---|---|---|
| One client | 43 ns | 0.1 ms |
| 60,000 keys disabled by all seven | 76 ns | 13 ms |
| With an approver, whose tag is hashed and checked | 394 ns | 0.1 ms |

Compiling took 83 ms until lists that operators share were inserted once. It runs in a step, so that a policy is in force
before it is acknowledged.

## The second signature on a successor

It is made with the party's identity key, under a domain that no running party signs. A new key would have needed new cards,
and so left existing clusters no way there. Parsing a manifest still asks only for admin keys, so that chains made by
`f6f2fef` open. Whoever moves to an epoch checks the rest: an old party, a client, a coordinator's reload, and `party pin`.

A retired party stays up and serves nobody. If it exited, systemd would start it again, and it could not tell its peers.

## What went wrong

- Following links was not the only fault in the retirement check. It also took the result store's index, written 30 s after
  a part began, for a signature, and so failed the guide on a slow machine. The age note would have put it off for as long as
  any result was kept.
- Putting "keep a cell that has the keys" into `Revise` broke tests that renumber cells on purpose. The commands check it.
