# `--count 0100` made 64 keys

**Found by** a model tester (the command line).

The flag library reads an integer in the base that its prefix suggests.

**Fix.** Leading zeros are dropped from every integer flag of every command.

**Test.** `TestANumberWithLeadingZerosIsDecimal` in `internal/ops/cli/callers`.

State: fixed
