# Both packages gave out a disabled child's address

**Found by** a model tester.

The operators disabled one path. `derivedKey`, `derived_key` and `createSolanaSigner` succeeded as for a live key.

**Cause.** They read only the ID from the reply.

**Fix.** They give `Denied`.

**Cost.** The address of a disabled child, for checking its old signatures, now takes the API or the command.

**Test.** "derived keys match the specification", in both packages.

State: fixed
