# Two alarms can be raised although nobody did what they name

**Found by** reading the journal's chain and the rule on labels.

- Damage to a journal's last group raises `rolled_back`. A host that undoes its last write can leave the same bytes, and peers hold a receipt for that write in both cases. Damage to any earlier group shows as damage.
- One lying party can raise `label_clash`, by calling an unconfirmed key confirmed. It says just what the last honest holder of a lost key would say. [It moves no label](liar-revives-void-key.md).

**Why it has no fix.** To stay silent in either case would hide the real fault, and the operator has something to mend either way.

**Test.** `TestDamageIsLoggedAndOnlyTheLastGroupShortens` in internal/party/journal.

State: no fix
