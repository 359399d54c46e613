# A cursor that was not UTF-8 gave `ErrRetry`

**Found by** a model tester, by reading (the SDK).

gRPC could not encode it, and the SDK took that for a coordinator's failure until its time ran out.

**Fix.** The check of a listing's request refuses it as `invalid`.

**Test.** `TestACursorThatIsNotTextIsInvalid` in `client`.

State: fixed
