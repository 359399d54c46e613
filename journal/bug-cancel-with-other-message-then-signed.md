# A cancel that brings another message says `outcome_unknown`, and the first is then signed

**Found by** a model tester (the core).

**How it shows.** A request gets `retry` after one seat has admitted it. Three parties are then away for over 30 s, and the ID is cancelled with another message. The outcome is `outcome_unknown`. Once the three are back, they and that seat sign the first message. The ID never gets two signatures.

**Cause.** A seat that is bound to another message is not marked by the cancel, and the ruling counts it as heard.

**Not tried,** for lack of time. `id_conflict` would be true, but today it means that the other message has a share. Or a cancel could mark a seat whatever message it knows.

**Test**, expected to fail: `TestACancelWithAnotherMessageStopsTheFirst` in `internal/testing/sim`.

State: open
