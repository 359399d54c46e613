# A party deleted audit records that nobody had exported

**Found by** a model, reading the rules for a full disk. The manual said so. In 100 s on small volumes, seven parties deleted 31.8 MB.

**Cause.** Unexported records were sure of only half the room, so that signing would go on.

**Fix.** [Nothing is deleted for room](../nothing-deleted-for-room.md), whose page has the cost. Only a `journal_quota` that the operator has set deletes them.

**Test.** `TestAFullPartyDeletesNothingAndSignsAgainByItself` in `internal/party/space`.

State: fixed
