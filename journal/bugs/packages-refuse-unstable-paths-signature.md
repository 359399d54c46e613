# Both packages gave `BadReply` for a sound signature under a path that has no address

**Found by** a model tester.

The command signed jobs under paths with 31 accents, 31 of U+3160, and U+105D2 U+0307. TypeScript refused all three signatures, and Python the first two.

**Cause.** They used the runtime's NFC. A gateway also puts in U+034F, and leaves alone the characters that Unicode 15.0 lacks.

**Fix.** Both now normalize as a gateway does, labels too, with a table that is generated from the gateway's own code. They agreed with it on 99,999 drawn texts. To refuse such paths would have locked funds.

**Cost.** 8 KB in each package.

**Test.** `TestThePackagesNormalizeAsLabelDoes` in `api/oncesig/v1` keeps the table and `packages/normalized.jsonl`, which a test in each package reads.

State: fixed
