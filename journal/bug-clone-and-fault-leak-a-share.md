# A memory clone and one fault in computation can leak a key share

**Found by** reading the trusted core.

Both clones release a share for one claim, which covers the inputs of the binding factor and the challenge, and not their values. A defence was [built and taken out](clones-and-faults.md). There was no time to fix it.

Test, expected to fail: `TestAFaultInOneCloneReleasesNoSecondShare` in `internal/safety`.

State: open
