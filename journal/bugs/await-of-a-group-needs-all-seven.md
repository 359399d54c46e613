# With one party down, `policy await --group` could fail for as long as it stayed down

**Found by** a model tester.

Party 7 was down, and the other six had restarted together. The denial of a group was in force, but could not be confirmed.

**Cause.** The command lists a key of the group to catch a misspelling, and such a listing now waits for all seven.

**Fix.** It says so, and goes on with `--spelling-checked`. To go on unasked would call a misspelt revocation done. The tester's script was adapted to give that flag once the refusal names it.

**Cost.** One more flag in that state.

**Test.** `TestADeniedGroupCanBeAwaitedWhileNoKeysCanBeListed` in `test/access`.

State: fixed
