# One odd job made `signBatch` call the later jobs `Invalid`, though they were signed

**Found by** a model tester.

The fourth of 200 jobs had a line end after its key. In both packages, 196 signed jobs got its error.

**Cause.** The gateway trimmed the key and signed. Verifying then threw from within the loop over the results, and the error was given to every job that was left.

**Fix.** A job's name, key and path are checked before it is sent, and each result is read by itself. A malformed reply costs only the jobs of its own call.

**Cost.** None. A path with over 30 combining marks in a row still gives its own job `BadReply`, since the packages derive another child from it. No client hands out such a path's address.

**Test.** "one job's error in a batch is never another's", in both packages.

State: fixed
