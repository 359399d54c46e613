# Moving a token between two clients' files shut the second client out for good

**Found by** a model tester (tokens).

A token was added to a second file and then taken out of the first. The second file's tokens all got 401 until its bytes changed again.

A clash dropped the whole file, and was judged only when that file changed. Each file's list is kept, and any change assigns all tokens afresh. A clash touches only the token that clashes, which stays
with the client that had it. The tokens are taken from the text that the watcher has read, so a second read cannot fail.

Test: `TestATokenCanBeMovedBetweenFilesInAnyOrder` in `internal/node/daemon`.

State: fixed
