# A freeze at a paused gateway came back after its repeat was thawed

**Found by** a model tester.

It came from [the marks that follow a clock](restore-thaws-later-freeze.md), and no release had it. After a pause of 0.7 s, 3 of 35 paths were frozen again.

**Cause.** The gateway read the clock after it had asked for the states.

**Fix.** It uses the time at which the call arrived.

**Cost.** None.

**Test.** `TestAFreezesMarkIsFromWhenItsCallArrived`.

State: fixed
