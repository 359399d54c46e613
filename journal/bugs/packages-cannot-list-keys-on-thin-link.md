# The packages could not list keys at a gateway with a thin link

**Found by** a model tester.

A page was hedged after 120 ms and given up after 2 s, as a signature is. Each repeat made seven parties send 1,000 keys again, so at 5 Mbit/s none arrived.

A page now has one try at each gateway at a time, of up to 7 s, and the next gateway is asked after 2 s. Pages begin at 250 keys, double while they are quick, and shrink to a quarter after a slow failure.

Tests: "a page has one try at a time" in both packages.

State: fixed
