# The limits of 0.9.0

## The question

Past its limit, does the system refuse promptly, stay within its memory, lose nothing, and recover by itself? Five loads missed, collapsed or timed out on one 32-core machine, where the nodes, the database and the load take cores from each other. So one machine cannot say whether the product or the host gave way.

| Load | The smallest cluster that answers |
|---|---|
| Half an hour at the peak | Seven 8-core machines, as the manual sizes them, and one for the load |
| Ten million cold keys | The same, so that each party has a disk and a cache of its own |
| 300 gateways; jobs through 30; twenty million rows beside a prune | Seven 4-core signers, five machines of gateways, a primary, a standby, and one for the load |
| `three-cells-500k` | 21 signers, 21 coordinators, and the load's machines |
| `machines-lose-power` | Seven 4-core machines in three sites, and one for the load at each |
