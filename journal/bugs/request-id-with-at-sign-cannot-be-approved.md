# A request ID with an at sign in the wrong place could not be approved

**Found by** a model tester.

`job/alice@example.com/invoice/2027/0001234` was refused for good, with a right approval.

**Cause.** Any name under `job/` with an `@` 33 bytes from its end counted as marked for a job.

**Fix.** A mark must have 32 lower-case hex digits, as the reference says.

**Cost.** None.

**Test.** `TestOnlyHexDigitsMakeAMark` in `trust/approval`.

State: fixed
