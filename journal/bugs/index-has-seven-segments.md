# One seed left the index of keys with seven segments

**Found by** running `TestSegmentsAnswerAsAMapDoes` with 2,000 seeds in place of its four. Seed 1924 ended with seven segments, against the test's bound of six. Every answer was right.

**Cause.** Six was what those four seeds gave at most, and no property of the index. Segments are merged when there are four or more, and the newer ones have over twice the bytes of the oldest. This seed's have 242, 116, 90, 64, 15, 25 and 33 kB, so no merge is due. That rule bounds their number by the logarithm of the index's size.

**Test.** The test now checks that rule too, and runs seed 1924. Its first four seeds keep their bound of six.

State: no bug
