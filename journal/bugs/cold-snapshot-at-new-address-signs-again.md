# A cold snapshot that starts at a new address signs lost jobs again

**Found by** a model tester.

**Steps.** Stop PostgreSQL cleanly, copy its directory, start it. Sign one job, cancel another. Kill the server. Start the copy, once, at another address, and restart the gateway with that.

**Result.** Another signature, and a signature for the `never_signed` job.

**Cause.** A cleanly stopped copy needs no recovery, so `Guard` takes it for the server that has moved.

**Test.** `cold-snapshot-at-new-address-signs-again.mjs`, for `test/open/run`.

State: open
