# SDK calls ran far past their deadline in a program that called faster than its cores could serve

**Found by** a model tester.

**How it showed.** At 30,000 calls a second on four shared cores, calls with a deadline of 2 s took up to 4.4 s. A plain sleep of 2 s in that program took 2.4.

**Cause.** Every call waited for the client's mutex, which cannot be given up, once to begin and once to quit. `Timeout` was counted from the end of the first wait.

**Fix.** Only 64 new calls wait for the mutex. The rest wait where their deadline reaches them, and `Timeout` counts from the call. The longest then took 3.1 s, beside a sleep of 2.5. Such a program is late for want of cores, and so are its calls.

**Test.** `TestACrowdThatWaitsForTheClientKeepsItsDeadlines` in `client`.

State: fixed
