# With `data_checksums`, a zeroed page had its jobs signed again

**Found by** a model tester, on real processes. Of that page's 28 jobs, 22 got a second signature, and 6 that were `never_signed` were signed. A listing left them out.

**Cause.** PostgreSQL takes a page of zeros for a new one, and the store kept no twins on such a server. An index scan passes over a row that is gone.

**Fix.** Every job has a twin. Twins have the listings' indexes too, and a page lists one that is alone as `damaged`, at the time that its job began. Once the page has been used again, the indexes lead to other jobs, and such a listing is refused until `REINDEX`.

**Test.** `TestABadPageIsNoticedByItsJobsAndNoOthers` in `test/interop`.

**Cost.** See [the design](../job-outcomes.md). A page whose checksum fails still fails its page of a listing, which `since` can pass. Until `REINDEX`, PostgreSQL itself may refuse new jobs whose entries fall beside the lost ones in an index; 8 of 300 in one run.

State: fixed
