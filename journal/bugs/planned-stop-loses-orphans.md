# A planned stop lost returned signatures while a fellow signer was frozen

**Found by** a model tester (stored signatures).

A coordinator was cut off as it answered, one signer was frozen, and another got SIGTERM. 10 of 2,110 returned signatures were lost, since the stopping party waits only 1.5 s for its orphans.

The cause and the fix are those of [the signature that was lost with no restart](lost-without-any-restart.md).

Test: `TestTwoPartiesHaveSyncedWhatIsGiven` in `internal/testing/sim`.

State: fixed
