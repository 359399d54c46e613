# `succession check` passed although no new party had a listed key

**Found by** a model tester, on real processes. The successor was restored from a damaged copy of its backup, and checked with the sound one. After the retirement the key was gone, and its label got another.

**Cause.** The check compared the clients' lists with the backup, and had its own comparison of backup and party, which looked one way only.

**Fix.** It uses the comparison of `backup verify` (`oncall.Holding`), which looks both ways and needs the running party's fresh word that its disk is complete.

**Cost.** The check needs what `backup verify` does: every new party must have been heard since this one started, or be [named as gone](retire-check-never-passes-without-lost-party.md).

**Test.** `TestASuccessorRecoversFromADamagedBackupAsTheManualSays` in `test/e2e`.

State: fixed
