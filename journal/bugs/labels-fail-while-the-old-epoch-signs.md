# While only the old epoch could sign, `oncesig sign --key LABEL --job` failed, and no key could be read

**Found by** a model tester.

Four new parties were down when the gateway got the successor's manifest. Jobs by label were signed over HTTP, but the command, `GET /v1/keys?label=`, `GET /v1/keys/ID` and Transit's read got `retry`.

**Cause.** Reads went only to the newest epoch.

**Fix.** If that cannot answer a token's read of one key, the epoch that gets new IDs shows the key. It is never believed that a key is unknown.

**Cost.** A second question. Listings still get `retry`, since the successor may have made keys, and so do reads under a client's own tags, which are for one epoch.

**Test.** `TestJobsGoOnInTheOldEpochWhileItsSuccessorIsDown` in `internal/node/apiserver`.

State: fixed
