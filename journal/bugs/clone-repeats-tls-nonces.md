# A memory clone's TLS connections repeat encryption nonces

**Found by** a model's review of the cryptography.

**How it shows.** Two clones go on with one TLS connection's keys and counter, so their host can read and forge its records.

**Why it has no fix.** Every cipher suite of TLS 1.3 takes its nonce from that counter, and a process cannot tell that it has been copied.

**What it costs.** Nothing rests on TLS once a link has agreed its own keys, whose cipher needs no nonce. A copy made before then gives the host that link of the cloned party's, which already counts among the three that may be broken. Receipts and dealings have keys of their own, and a share is no secret from a coordinator.

**Tests.** `TestAFrameOverTLSNeedsItsMark`, `TestClonesShareNoKeystream` and `TestClonesPacketsMakeNoNewMessage` in `internal/host/datagram`.

State: no fix
