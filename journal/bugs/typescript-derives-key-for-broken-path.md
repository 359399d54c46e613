# TypeScript gave an address for a path under which it cannot sign

**Found by** a model tester, as a lead.

For a path with half of a surrogate pair, as `slice` can leave, `derivedKey` gave the child of another path. `sign` refused the same path.

**Cause.** A URL and a `Buffer` both put U+FFFD in its place, so the gateway and the package agreed.

**Fix.** Both packages give `Invalid` for such text in any query. Python raised `UnicodeEncodeError` before.

**Cost.** None. An address that was given out signs under the path with U+FFFD.

**Test.** "a path with half of a surrogate pair has no key" in both packages.

State: fixed
