# One failed create stopped a capped client making keys, for good

**Found by** a model tester, on real processes.

**How it showed.** A call for nearly all of a client's cap failed on one party's full disk. Once that was mended, every call for another label was told to retry, since other calls were making the last keys.

**Cause.** The failed run left locks, which count against the cap. A lock ended only if its own labels were asked for again.

**Fix.** Once all seven are linked, the parties finish any run that they have held for five seconds, with the messages that a coordinator would send. So its keys exist, and a call past the cap is `denied`. A failed import is not finished unasked, since operators may [call it off](withdrawn-import-gives-label-old-key.md). A call that lacks room because of one is `denied` with that reason.

Voiding a run was not built. A party's word that it never stored one is worth nothing after a rollback, and a coordinator may hold the certificate. So freeing its labels safely takes a signed record that outranks a certificate, in every cell, backup and handover.

**Cost.** A create that got `retry` may make its keys later, though its caller has given up. A withdrawn import keeps its labels and its part of the cap until operators clear it. While a run cannot be finished, each party sends its peers one transcript every two seconds.

**Test.** `TestARunThatFailedIsFinishedUnaskedAndNoMoreFailMeanwhile` and `TestAWithdrawnImportHoldsUpNoAnswerWhileAPartyIsAway` in `internal/keys`.

State: fixed
