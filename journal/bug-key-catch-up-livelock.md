# A party behind a thin link never finishes copying the keys

**Found by** the network.

An answer that takes over 3 s is thrown away, and asked for again. There was no time to fix it.

Test, expected to fail: `TestKeysThatComeLateAreUsed` in `internal/testing/sim`.

State: open
