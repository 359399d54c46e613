# `doctor` passed a gateway that could not start again

**Found by** a model tester, on real processes.

Two token files held one token.

**Cause.** It read each file alone, and never asked whether the running process had refused one.

**Fix.** It loads them as a start does, and `/checks` says whether a file is refused.

**Cost.** None.

**Test.** `TestDoctorFailsAGatewayThatCouldNotStartAgain` in `test/e2e`.

State: fixed
