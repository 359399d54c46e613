# A reply that was cut short could end a package's call with `BadReply`

**Found by** a model tester.

In Python, a connection that closed within the headers read as a whole reply with no body. In both packages, so did part of a reply that gave no length.

A reply that cannot be read, and has neither a length nor chunks, now sends the call to the next gateway.

Tests: "a reply that is cut at any byte sends the call on" in both packages.

State: fixed
