# A file of results that was put back was never served again

**Found by** a model tester, on real processes. The logs were moved away for 12 s, and put back intact. All 1,000 signatures then got `outcome_unknown`.

**Cause.** The scan of the missing file wrote an empty index, which recorded the file's full size. A start trusts an index whose size fits. The same hid a sound copy of a damaged file.

**Fix.** An index records only the bytes of the sound pages that it covers, and a part with others is never catalogued. The scrub also finds a log that has more rows than its index, as one from 0.6.0 may.

**Cost.** A damaged log is scanned at every start, and its stamps stay in memory, until it expires.

**Test.** `TestALogThatIsPutBackIsServedAgain` in `internal/party/results`.

State: fixed
