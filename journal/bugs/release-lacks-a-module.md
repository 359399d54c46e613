# The gate's build of a release failed now and then

**Found by** the gate, whose job `install` stopped at a missing file under `/third_party`.

**Cause.** `api/protos.sh` fetches a module that no `go.mod` lists. That job has no network, so on a new machine it passed only if the job `generated code` had fetched the module first. The script hid the failed download behind a pipe.

**Fix.** `.ci/install` fetches the module, and the script stops with Go's own error.

**Cost.** None.

**Test.** `TestAFailedDownloadOfTheSchemasImportsIsNamed` in `test/manual`, which got the gate's message before the fix.

State: fixed
