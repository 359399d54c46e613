# A stream can call a signature stored before it brings it

**Found by** a model tester (the recorded check).

**How it shows.** A try repeats a signed ID on a busy stream. For 113 of 37,064, the ref was listed in `stored` in a batch before the one with its answer. A client that then waits for `stored` makes a needless hand-over two seconds later. No answer is wrong.

**Cause.** `stream.write` takes the answers, lets go of its lock, and takes the refs later. The answer and its `stored` can both come in between.

**Why it is open.** There was no time to try a fix. It would hold a ref back until its answer has been sent.

**Test**, expected to fail now and then: `TestNoRefIsCalledStoredBeforeItsAnswer` in `internal/node/apiserver`.

State: open
