# A setting in two letter cases took its last value

**Found by** a model tester: with `retention = "7d"` and `Retention = "1h"`, `doctor` passed, and the party kept signatures for an hour.

**Cause.** The decoder matches a name in any letter case, but sees a repeat only in the same. The same held inside a `[[route]]` or `[[gateway]]` table.

**Fix.** No table may have two names that differ only in case. To demand lower case would be simpler, but would refuse files that work today.

**The other files.** Manifests, policies, cards and secrets take only lower-case names. Each of the 46 one-line fields of a policy, a manifest and a card was repeated as it was and with a capital, and all 92 files were refused. JSON bodies already refuse a repeated field.

**Test.** `TestAFieldIsSetOnceInAnyLetterCase` in `internal/node/config`.

State: fixed
