# After a succession that replaced a lost party, an old ID with a new key got a bare `retry`

**Found by** a model tester, on real processes, before any release had it.

**How it showed.** A party was lost, the other six restarted together, and a succession replaced it. An old epoch's ID with a successor's key then got `retry` without `in_doubt`.

**Cause.** Old parties [disown no key until they have heard every peer](rolled-back-quorum-calls-key-unknown.md), but one with a successor gave no reason for being unsure.

**Fix.** It names the peers that it has not heard, so the ID is in doubt.

**Cost.** None.

**Test.** `TestAnOldEpochDisownsNoKeyThatAnUnheardPartyMayHave` in `internal/keys`.

State: fixed
