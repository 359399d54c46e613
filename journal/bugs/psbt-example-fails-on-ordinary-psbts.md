# The PSBT example failed on four ordinary PSBTs

**Found by** a model tester.

A leaf with a time lock, another wallet's finished input, a change of sighash type and a binary file each gave an error that missed its cause.

**Cause.** It finished every input, knew only the library's scripts, read only base64, and left the sighash out of a job's name.

**Fix.** A job is named by its key, path and sighash. Only open inputs are signed and finished. A leaf of time locks and signatures is finished once all are there; the library's `allowUnknownInputs` would also finish one that lacks a signature. Any other PSBT is printed signed.

**Cost.** A PSBT that the old example signed gets other signatures, and the same transaction ID.

**Test.** `TestThePSBTExampleTakesWhatWalletsMake` in `test/interop`.

State: fixed
