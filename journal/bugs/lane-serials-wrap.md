# A lane's count of blocks could wrap

**Found by** a model tester of security, by reading.

**How it showed.** It never did: a lane must first make 2^32 blocks, which takes over four years at 30,000 signatures a second with no member restarting.

**Cause.** The count is 32 bits of each serial, and nothing watched it. After a wrap, new nonces would have had old serials. No nonce would have been reused, since each block has fresh random bytes and a seat grants a serial once. But the lane would have refused every batch for good.

**Fix.** A seat is full at half the range, and its lane then gives way to a new one, as it already did when the seat had too many grants. The count also sticks at its end.

**Test.** `TestALaneEndsBeforeItsSerialsDo` in `internal/safety`.

State: fixed
