# If its gateway slowed while its queue was full, the TypeScript client returned no signature again

**Found by** a model tester.

It came from [the last fix to the queue](typescript-queue-starves-steady-load.md), and no release had it. Replies went from 50 ms to 0.6 s, and signatures from 1,000 a second to none.

**Cause.** Under overload each try left with twice the usual time to spare, and only an answer changed that estimate.

**Fix.** A try that had queued, and that its call's timeout cut short, raises the estimate too.

**Cost.** None.

**Test.** "tries that their timeout cut short leave later ones more time" in `packages/typescript`.

State: fixed
