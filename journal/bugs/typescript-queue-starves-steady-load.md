# Once its queue was as long as its timeout, the TypeScript client returned no signature

**Found by** a model tester.

It came from [the first bound on tries](typescript-client-collapses-in-a-burst.md), and no release had it. At 500 jobs a second and 0.7 s a reply, none was signed after 5 s.

**Cause.** 256 tries at a time were too few for a slow gateway, and each try was sent just before its timeout.

**Fix.** A try gives up its turn after 40 ms, so the bound follows Node's lag and not the gateway's. One that has waited too long for an answer to come is not sent.

**Cost.** None.

**Test.** "a try is not sent once its turn has come too late" in `packages/typescript`, and the test of a burst beside it.

State: fixed
