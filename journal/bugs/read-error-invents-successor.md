# One failed read at a party's start made it invent a successor

**Found by** a model tester (the operator's tools).

**How it showed.** `keys/` refused access for the first 3 s of one party's life. From then on the cluster made no key, and `policy await` said that the epoch had a successor.

**Cause.** Several files are read once, at the start, and each reader guessed what an error meant. One took it for a successor. The others took it for an absent file, which would have forgotten a policy, a retirement, or that the epoch had been passed over.

**Fix.** The daemon watches every read of the start. If one fails, it writes nothing more and exits with the cause, and its supervisor starts it again. The journal, the results and the reserve are exempt, since they are read again or burned. So is a bad sector in a log of keys, which peers make up for.

**Cost.** A party whose disk has lost one of those small files for good stays down until the file is moved away.

**Test.** `TestAPartyTakesNoUnreadableFileForAbsent` in test/e2e.

State: fixed
