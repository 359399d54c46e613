# `doctor` said that a dead node was ready, if another had its admin address

**Found by** a model tester, on real processes.

The node had exited at its start, since that address was taken.

**Cause.** For a coordinator any answer would do, and for a party only the number was compared.

**Fix.** It compares the role, the number and a party's cell. `party drain` compares the cell.

**Cost.** None.

**Test.** `TestDoctorKnowsAnotherNodeAtItsAdminAddress` in `test/e2e`.

State: fixed
