# `jobs accept-loss` dropped intact jobs of a damaged 0.6.0 file

**Found by** a model tester.

One bit flipped in a pointer of the root page, and 1,250 of 5,000 sound jobs were left out. With a bit of that page's header, the command refused for good.

**Cause.** It followed the old file's tree, and passed over all below a bad page.

**Fix.** It looks for sound records at every byte of the file, as it does in the new format.

**Cost.** Some pruned jobs of such a file come back, until the next prune.

**Test.** `TestAcceptingALossKeepsEveryJobThatCanBeRead` in `node/jobs/store`.

State: fixed
