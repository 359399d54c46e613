# The TypeScript client signed what a buffer held later

**Found by** a model tester.

Ten calls shared one buffer, and nine jobs were bound to the tenth message.

**Cause.** A job was encoded only after an `await`, and a batch again for each try. Python's batches did the latter too.

**Fix.** Both packages copy each job, its message, and any list, as a call begins.

**Cost.** One copy of each message.

**Test.** "a call copies its jobs before it returns" in `packages/typescript`, and `test_a_call_copies_its_message` in `packages/python`.

State: fixed
