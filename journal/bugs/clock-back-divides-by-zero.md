# A clock that went back could make a party divide by zero

**Found by** the simulator, at seed 7004893.

The time that a job took became negative, and so did the pace by which jobs are sized. That time counts as zero at least.

We then listed every division, remainder and shift by a variable in the nodes and the SDK, and every reading of the wall clock. No other divisor can reach zero through the clock. One more fault showed: a fading average grew without bound if the clock went back, and sizes are made from those. It now stands still.

A real node's steps read only the monotonic clock. The wall clock gives dates, the age of credentials, the phase of timers and the version of a lost policy. The SDK takes a leap of over 5 s for a suspension, so its calls under way get `ErrRetry`.

Tests: `TestAClockThatGoesBackMakesNoPaceNegative` in `internal/party/spend`, and `TestAClockThatGoesBackMakesNothingGrow` in `internal/peers/presence`.

State: fixed
