# `/readyz` calls a coordinator too slow while its calls are in time

**Found by** a model tester, in [the final record](../runs/final-record.md): 99 of 10,969 probes, for up to about 2 s at a time, and mostly within 3 s of another node's fault or return. Of 47 first tries that met such a moment, 41 were in time. A balancer would pass over that coordinator meanwhile.

**Cause,** not traced. A coordinator is behind once its best lane has seemed slow for 100 ms while others' have not, and stays so for at least a second. At a light load, one slow batch may be all that it knows of a lane. The machine was busy.

**Tried.** In the simulator, one, two or three parties, or a coordinator, paused for 0.2 to 1.2 s, with 5 or 33 calls a second at each coordinator. None was behind in those 24 runs, so there is no test.

State: untraced
