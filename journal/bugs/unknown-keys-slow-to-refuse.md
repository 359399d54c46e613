# A file with 30,000 unknown keys took 18 s or more to refuse

**Found by** [measuring the parser](../setup-and-policy.md).

The TOML decoder's time grows as the square of a text's unknown keys. Policies and the other signed files are now [outlined first](stranger-successor-burns-cores.md). A node's configuration was not, and took 32 s. It is outlined too, and takes a tenth of a second.

Tests: `TestNoTextCostsMoreThanItsWeight` in `internal/base/textfile`, and `TestManyUnknownFieldsCostNoMoreThanOne` in `internal/node/config`.

State: fixed
