# After a crash, the audit cannot say whether a share was released

**Found by** reading the journal's format.

**How it shows.** A claim is on the disks of two signers before any share for it is released. The note of the release is synced with the next group, so a crash in between leaves the claim `unrecorded`.

**Why it is no bug.** The claim names the request and its nonces, and the audit lists it, so no signature is missing. A second claim of that nonce is reported as `claimed-twice`. Syncing the note first would only move the doubt, since a party can crash between that sync and its sending.

**Test.** `TestCrashesHedgesAndOverlappingExportsAreNoFinding` in internal/ops/audit.

State: no bug
