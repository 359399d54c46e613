# Under `GODEBUG=fips140=only`, a sound manifest was said to have an unusable key

**Found by** a model tester (the Go SDK).

Go refuses all X25519 in that mode, and the manifest's reader took any failure for a weak key. Making a secret panicked. Reading a public key, and making or reading a secret, first check that X25519 is allowed, and name the setting.
Getting round the mode was rejected: whoever sets it wants no other algorithm used.

Test: `TestScripts/fips` in `test/setup`.

State: fixed
