# A removed token went on signing after a change to a gateway's tables

**Found by** a model tester. With 150 clients, a token worked for 14 to 21 s after its removal, if a table had just been added.

**Cause.** Each file's watcher set all the tokens anew, and each setting made seven key agreements for every client. New watchers all do so in their first round, on the goroutine that would have seen the removal.

**Fix.** The tokens are set once at the end of a round, and a client keeps its agreed keys.

**Cost.** None. Two older tests called each watcher themselves, and now run a whole round.

**Test.** `TestARoundOfChangesSetsTheTokensOnce` in `internal/node/daemon`.

State: fixed
