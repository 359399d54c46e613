# A withdrawn import that was allowed again took its client past its cap

**Found by** a model tester, on real processes.

An import had its certificate when it was withdrawn. Its client filled its cap of 13 with other keys, the operators allowed the import again, and 23 keys were listed.

**Cause.** A run that is called off gives its room back. It woke as soon as the policy allowed it, and nothing looked at the cap again.

**Fix.** A party confirms an import by its own judgement only if its lock has held the room all along, or once it has weighed the import against every operator's cap. One without room stays called off, and a repeat of it is denied. It is weighed again whenever a policy changes. This needs nothing on disk, so it holds across restarts and new disks.

**Cost.** If a cap is lowered beneath an unconfirmed import and the parties then restart, the import stays out until the cap is raised. While an import is allowed, its keys sign by their IDs even without room.

**Test.** `TestAnImportThatIsAllowedAgainPassesNoCap` in `internal/keys`.

State: fixed
