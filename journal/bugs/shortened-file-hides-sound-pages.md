# A file of results that lost one byte hid up to a megabyte of signatures

**Found by** a model tester, on real processes. All 1,000 got `outcome_unknown` until a restart.

**Cause.** Reads go ahead of the page that they need, by the size that the party remembers. One that met the new end failed whole, and that passed for the end of all that was left. Lookups and reads for a peer did the same, so a new disk could miss sound rows.

**Fix.** Scans measure the file first. Every read of a log takes a missing end for zeros (`pages.Padded`), so only the pages that reach into it are lost.

**Cost.** None.

**Test.** `TestALogThatIsCutShortLosesOnlyItsEnd` in `internal/party/results`.

State: fixed
