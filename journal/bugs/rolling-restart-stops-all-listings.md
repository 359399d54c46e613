# Restarts in turn beside an unfinished run stopped every group's listings

**Found by** a model tester, on real processes, before any release had it.

**How it showed.** A party died while keys were being made. Once three of the others had restarted, one at a time, other groups' listings and mistyped keys got `retry`.

**Cause.** Under [the rule for old disks](rolled-back-quorum-calls-key-unknown.md), a party took no word from a peer with a lock, and all six had one.

**Fix.** It takes that word if it has the same locks itself, by a hash of their IDs. Its own then hold up the questions that they bear on.

**Cost.** 32 bytes in a catalog while there is a lock. A party whose locks differ from every peer's still waits for the absent one.

**Test.** `TestALockHoldsUpOnlyTheQuestionsThatItBearsOn` in `internal/keys`.

State: fixed
