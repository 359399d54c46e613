# A heading in a token file was a bearer token

**Found by** a model tester.

Any 16 printable characters were a token, so `[payments-workers]` signed. Quotes, or `TOKEN=`, silently became part of one. A file in UTF-16 or with CR line ends was refused for a false reason.

A token now has RFC 6750's characters, and [must look random](../tokens.md). A refusal names the line and the cause. The file is read as files of labels are, and `--token-file` passes over comments too.

Tests: those of `internal/base/tokenfile`, and `TestTokensFollowTheirFiles` in `internal/node/daemon`.

State: fixed
