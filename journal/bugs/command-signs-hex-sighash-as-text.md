# `oncesig sign` signed a sighash's hex digits as text

**Found by** a model tester.

No chain takes that signature, and the job then gave the real sighash `id_conflict`.

**Cause.** The commands took a message only as text or a file, whatever the curve.

**Fix.** On secp256k1, every command refuses a message of 64 hex digits, and `--message-hex` gives the bytes. A key's ID is no longer taken on trust when the cluster has said that the curve is wrong.

**Cost.** Such a text can be signed only by spelling it in hex.

**Test.** `TestTheCommandSignsNoSighashAsText` in `test/interop`.

State: fixed
