# Votes on seven separate machines

## The questions

On one host, [votes](../votes.md) recovered from a triple failure more slowly than 0.7.0, and returns cost every build most. There, nodes that start take their cores from nodes that sign. So:

1. Do both findings hold when each machine has its own cores and disk?
2. Does `machines-lose-power` keep 99% in every 10 s on 4-core machines, and on the 8-core ones that the manual asks for?
3. [Where does the time go?](../where-the-time-goes.md)

The smallest cluster that answers is seven machines of each size, in three sites, and a load machine for each at each site.
