# Making a revocation stick

**Stands in part.** Parties still pass on every policy. The relay and the way to count a revocation are now [those of all signed files](signed-state.md).

## Problem

The manual said that undoing a revocation took four hosts. It took one. Party 1's host hid it from 5, 6 and 7 while
operators 1 to 4 revoked, restored its disk, and showed it to those three alone: 10 of 10 requests were signed, with no
alarm. A party sent only its own policy and the recipient's, so 5, 6 and 7 had never seen party 1's.

## Spreading policies

Every node now announces the versions that it has, and fetches a later one from one peer at a time, in turn. Pushing, as
before, would send a new node seven policies of up to 2 MiB from each peer. Copies are checked in a job, and only if they
were asked for, so a dishonest coordinator cannot stall steps with them.

Two things went wrong.

- The relay healed a stale party before its first heartbeat, and the `stale_policy` alarm vanished. An existing test
  caught it. A heartbeat now also carries the version that the host gave.
- Holding the policy was not enough. A coordinator could show a batch to a revoker just before the revocation and to the
  others just after; by then the revoker looked current, and released its shares. Adopting a policy now abandons the
  batches under way. The first test of this passed with the fix removed, because the caller had its refusal before the
  late batch arrived.

## Knowing when it is done

`policy await` takes, for every lane, the members that hold a revoking policy of a member. The least such count is the
number of hosts needed. The simulator checks that for four to seven holders, one host fewer fails and that many succeed.

| How the command learns what the parties hold | Verdict |
|---|---|
| Versions in `status` | A coordinator can invent them, and an operator who builds on an old working copy signs a second policy with the same version. |
| Ask each party "is this client denied?" with a challenge | Needs no files, but is a new call on the public API that cannot be shared between callers. Not built. |
| Each party signs the digests that it has synced, and the operators pass their files (chosen) | Rides on `status`. An old acknowledgement names old digests, so replay gains nothing. |

## Checking a key's ID

An ID has no checksum. Testing that it is a point of the group catches fifteen wrong digits in sixteen, which is not enough
for an emergency. Only the cluster knows, and operators were not clients. The admin key, in X25519 form, is now a client that
may look keys up, which tells an operator nothing that its party's disk does not. That also lets `disable-key` take labels,
with vouchers. The price is that the command needs the cluster or `--offline`.

A key counts as disabled when four policies say so, not one: otherwise one operator could block a label, and the parties'
answers would not agree. Creating its label is refused and not flagged, since a program that ignores the flag would hand
out the address.

## Stored results

After four operators had revoked a client, it could still read 493 of 500 earlier signatures, since any one party may serve
one and three had revoked nothing. A party now also withholds a result that four of the policies it holds deny.
