# A clock that went back could make a party divide by zero

**Found by** the simulator, at seed 7004893.

The time that a job took became negative, and so did the pace by which jobs are sized. That time counts as zero at least. Other uses of an elapsed time have not been gone through.

Test: `TestAClockThatGoesBackMakesNoPaceNegative` in `internal/party/spend`.

State: fixed
