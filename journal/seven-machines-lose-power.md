# Real power losses on seven machines

## The question

On one machine all parties share a disk and a page cache, and the harness only imitates a power loss by cutting files. So two things have never been shown:

1. Does a real power loss, of three machines or of all seven, take a signature that a caller was given (rule 30)?
2. With a party and a coordinator on each 4-core machine, are 99% of calls in time while three lose power? Release c0fd6de kept 84%.

The smallest cluster that answers is those seven, in three sites, and a load machine at each site.
