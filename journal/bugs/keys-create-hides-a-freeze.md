# `keys create` printed a frozen key as an ordinary one

**Found by** a model tester.

Its line lacked `FROZEN`, with `--dry-run` too.

**Cause.** The reply to a create does not say, and the preview dropped what its listing said.

**Fix.** The command, and `keys import`, asks which are frozen. If it gets no answer it says so, and still prints the keys.

**Cost.** A call for each thousand keys.

**Test.** `TestAnOwnerFreezesByJSONAndByTheCommandLine` in `test/e2e`.

State: fixed
