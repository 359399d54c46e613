# A gateway that was short of descriptors denied good tokens

**Found by** a model tester.

With `ulimit -n 512`, callers with no token could cause a final `denied` for everyone. A token file over 16 MiB started, and was then denied too.

**Cause.** Any failure to read a token file counted as its being gone. The `admin` and `monitor` listeners could each take 256 descriptors, whatever the limit. A start read the file by other code than its watcher.

**Fix.** Each listener has at most an eighth of the limit. While a file cannot be read for want of descriptors or memory, or for an I/O error, its tokens open nothing and get `retry`. A start reads it as the watcher does.

A start also compared all the tokens once for each `[[gateway]]`, and now does so once.

**Cost.** A gateway whose token file is over 16 MiB does not start.

**Test.** `TestTokensOutlastAShortageOfDescriptorsButNotTheirFile` and `TestATokenFileThatCouldNotBeWatchedPreventsAStart` in `node/daemon`, and `TestATokenWhoseFileCannotBeReadGetsRetry` in `node/apiserver`.

State: fixed
