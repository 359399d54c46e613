# A confirmed key could not be found or listed with six parties up

**Found by** a model tester (backups and cells).

A party confirmed a run only once its own twin had it, so only four ever did. The word of four peers confirms it too.

Test: `TestAKeyThatEnoughPeersConfirmNeedsNoTwin` in `internal/keys`.

State: fixed
