# With a token, the command ignored the manifest's curve

**Found by** a model tester.

`sign --manifest` at a Bitcoin cluster gave "wrong curve".

**Cause.** Two functions chose the curve, and only the offline one read the manifest.

**Fix.** One function does. `--dev` outranks a manifest that is named only by the environment.

**Cost.** With a token, a manifest that is named and exists must be sound.

**Test.** `TestTheCommandSignsNoSighashAsText` in `test/interop`.

State: fixed
