# With distant parties, `keys freeze` failed with its default timeout

**Found by** a model tester.

It came from [the deadline of one second](freeze-refused-after-over-a-second.md), and no release had it. With four parties 340 ms from three gateways, the command failed three times of three.

**Cause.** At "still under way" the SDK went on to another gateway, which started afresh. The timeout ended before it came back to the first.

**Fix.** The SDK repeats that one call at the same coordinator, as part of the same try, which no timeout cuts short. If the late work has failed, the coordinator tells the repeat why, so the SDK still leaves one that is cut off.

**Cost.** A try of a freeze may last 8 s, where it had 5. The SDK waits for a distant coordinator even if a nearer one is listed after it.

**Test.** `TestAFreezeAtDistantPartiesEndsAsItsFirstTryDoes` in `client`.

**Since replaced.** A call about freezes now [waits for its answer](../waiting-for-freezes.md), and the SDK makes no such repeat. The test stays.

State: fixed
