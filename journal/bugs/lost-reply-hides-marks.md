# A poll counted a party whose marks it had not heard

**Found by** a model tester, by reading. No release had it.

**Cause.** A party whose disk is late replies twice, and only the first reply had its marks. A link may lose a message while it is made anew. The second reply then counted by itself. If that was the one party which the polls of two primaries shared, each could give a job an outcome.

**Fix.** Every reply that counts has the marks.

**Test.** `TestAPollHearsAPartyWhoseFirstReplyIsLost` in `internal/party/marks`.

State: fixed
