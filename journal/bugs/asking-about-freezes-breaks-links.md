# A burst of calls about freezes cut a coordinator off from its parties

**Found by** a model tester.

**How it showed.** A client that no policy listed sent bursts of 400 questions, each of 1,000 long paths. The coordinator dropped its links 10 to 21 times, and another client's signatures got "too few parties".

**Cause.** Every call went to all the parties at once, with no admission. About 150 filled a link's backlog.

**Fix.** The coordinator shares out the quota that a party gives it, by the party's own measure of a call, and refuses the excess before sending. Clients that the parties have not accepted have one share between them.

**Cost.** One client may have about eight of the largest calls under way in a cell. The rest get `retry`.

**Test.** `TestAFloodOfQuestionsFillsNoLinkAndShutsOutNoOtherClient` in `internal/coordinator/freezing`.

State: fixed
