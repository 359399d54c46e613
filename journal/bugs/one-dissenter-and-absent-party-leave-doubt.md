# One operator's policy and one absent party kept every new ID's cancel in doubt

**Found by** a model tester, on real processes.

**Cause.** While the dissenting seat had not looked, every unheard party counted as missing, even one without a seat. The coordinator pressed dissenters only if nobody else was missing.

**Fix.** It presses them if they and the open seats make up the stamp.

**Test.** `TestAnOperatorThatRefusesAClientEndsNoFinalAnswerWhileAPartyWithoutASeatIsAway` in `internal/testing/sim`.

State: fixed
