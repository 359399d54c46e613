# An ID that was padded with spaces got a second signature

**Found by** a model tester (the API).

An ID that came back from a `CHAR(n)` column was another ID. Only the command line refused it. The ID of a job had the same fault.

**Fix.** No new signature is made under a name that ends in a space. Trimming it would be wrong, since earlier releases signed under such names. A lookup or a cancel still returns a signature
that is stored under one, and the command line lets both through. If they find none they say `invalid`, and never `not_found` or `never_signed`, since the ID that was meant may be signed.
`SignJob` refuses such a job ID unless its store already has the job.

A program that ends its names in spaces on purpose must stop doing so.

**Test.** `TestAPaddedIDIsNeitherSignedNorCalledUnsigned` and `TestASignatureStoredUnderAPaddedIDCanBeFetched` in `internal/node/apiserver`, and `TestAPaddedIDIsNotCalledUnsigned` and `TestAPaddedJobIDIsRefusedUnlessItWasTakenUpBefore` in `client`.

State: fixed
