# Whose blocks may a batch name?

**Stands.** The code is in `internal/party/lane`.

## The problem

A member records the serials of all four members' nonces (rule 8), because the one sound member of a lane must stop the other three's clones too. But it knew only whether its *own* block was leased to the sender. A coordinator could name other members' blocks, leased to someone else, and that seat would refuse them for ever. It needed no client's approval. In a script, 140 such batches made an honest coordinator take 44 batches for what needs 8. Nothing is reused that way, but rule 15 means to stop one bad host from draining the rest.

## Options

| Option | Why, or why not |
|---|---|
| Record foreign serials only for approved requests | One approved request can be sent again and again. |
| Record them only once their owner's receipt arrives | Then a receipt leaves before the claim is granted, and the safety argument needs the opposite order. |
| Owners tell their peers of each lease | Twelve more messages for each set of blocks, which race the coordinator's batch on a longer path. |
| **The owner's MAC to each peer travels with the block** (`c865448`) | Chosen. No message is added and nothing can race. It reuses the receipts' keys, under another type byte. |

A batch grows by 260 bytes. A member checks three MACs when the blocks change, which is once in about twenty batches at peak.

## What it does not stop

A lying member can issue a bad title, so that an honest member refuses the batch. It could already stall its lanes by withholding receipts.

The first version left one way round. A coordinator could scatter 4,096 small claims over its own blocks, and the seat then compacted its grants by closing the oldest gap, which held other coordinators' idle leases. A seat now closes gaps within a block first.

## The wire version

Titles could have been optional, so that old and new builds mix. But a party that accepts batches without titles has the hole, so the version went to 2 and version 1 is refused.
