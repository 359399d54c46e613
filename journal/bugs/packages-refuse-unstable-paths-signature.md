# Both packages give `BadReply` for a sound signature under a path that has no address

**Found by** a model tester.

**Steps.** Sign a job with the command, under a path with 31 accents, 31 of U+3160, or U+105D2 U+0307 (Unicode 16). Send the same job with each package.

**Result.** `bad_reply` from both for the first two. For the third, TypeScript gives `bad_reply`, and Python the signature.

**Cause.** `pathBytes` (packages/typescript/src/keys.ts) and `normalize` (packages/python/oncesig/_keys.py) use the runtime's NFC. `pb.Label` also puts in U+034F, and leaves characters that 15.0 lacks alone. The fix for `python-derives-another-child` covered only 15.0's own marks.

**Test.** `packages-refuse-unstable-paths-signature.mjs`, for `test/open/run`.

State: open
