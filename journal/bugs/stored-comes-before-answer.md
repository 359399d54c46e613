# A stream can call a signature stored before it brings it

**Found by** a model tester (the recorded check).

**How it shows.** A try repeats a signed ID on a busy stream. For 113 of 37,064, the ref was listed in `stored` in a batch before the one with its answer. A client that then waits for `stored` makes a needless hand-over two seconds later. No answer is wrong.

**Cause.** `stream.write` takes the answers, lets go of its lock, and takes the refs later. The answer and its `stored` can both come in between.

**Fix.** A stream counts the answers that it has been given and has sent. A ref is held back until every answer that came before it has been sent. That also covers an answer that waits for a later batch because this one is full.

**Test:** `TestNoRefIsCalledStoredBeforeItsAnswer` in `internal/node/apiserver` puts both in that gap. It once left this to the scheduler, and showed the bug only now and then.

State: fixed
