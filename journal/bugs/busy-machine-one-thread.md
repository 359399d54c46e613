# On a busy machine a coordinator stayed on one thread, and collapsed

**Found by** a model tester (overload).

It widened only on the CPU that it had used, and a thread that gets a third of a core never seemed busy. It also widens, and stays wide, when its own timer runs 12 ms late.

Test: `TestAProcessThatWaitsForItsThreadGetsMore` in `internal/node/daemon`.

State: fixed
