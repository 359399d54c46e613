# A frozen key still answered a repeated job or Transit call

**Found by** a model tester.

**How it showed.** Three payouts were signed, the key was frozen, and each request to sign was sent again. The request ID got `denied`, but the job and the Transit call got their signatures. A worker that had lost its reply would pay from a frozen account.

**Cause.** A gateway gave out a stored signature once the parties said that the client may read it, whatever the call. Reading goes on under a freeze.

**Fix.** For a request to sign it then also asks for the freezes of the key and the path. Like the first question, that is never cached, and one serves many jobs. Lookups and cancels do not ask.

**Cost.** A request to sign that is answered from the store takes a second round trip to the parties, with one question for each group. A first signature pays nothing. Folding it into the first question had to [wait for a new wire version](repeated-jobs-of-many-groups-never-end.md).

**Test.** `TestAFrozenKeyAnswersNoRepeatedJob` in `test/e2e`.

State: fixed
