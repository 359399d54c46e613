# A relative `passfile` was not sought beside the configuration, and was silently skipped

**Found by** a model tester.

Every job got `retry`, and the log blamed the password.

**Cause.** The library opens the address's files from the working directory, and ignores a `passfile` that it cannot read.

**Fix.** `passfile`, `servicefile`, `sslcert`, `sslkey` and `sslrootcert` start at the configuration's directory. A connection that fails names each that cannot be read.

**Cost.** A path that relied on the working directory must be changed.

**Test.** `TestTheDatabasesFilesAreSoughtBesideTheConfiguration` in `internal/node/config`, and `TestEachConnectionReadsThePasswordAnew` in `test/interop`.

State: fixed
