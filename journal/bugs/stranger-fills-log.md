# A stranger could write 5 MB a second into a coordinator's log

**Found by** a model tester (clients and connectors).

**How it showed.** Ten calls a second, each with a sound stamp and a name of 500 KB, were refused and logged whole.

**Cause.** The log cut an ID short only if it had no stamp.

**Fix.** It cuts every ID whose name is not valid.

**Test.** `TestALongIDIsLoggedWholeOnlyIfItIsValid` in `internal/node/apiserver/handlers`.

State: fixed
