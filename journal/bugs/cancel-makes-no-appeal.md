# `Cancel` stopped at the first `outcome_unknown`, though another coordinator could say `never_signed`

**Found by** a model tester (clients).

With the parties cut apart, only the coordinator that hands out a stamp may reach its seats. Requests to sign went on to that one, but cancels and lookups by message did not, and `CancelJob` stored the doubt for good.

**Fix.** While a coordinator that answers hands out the ID's stamp, another's `outcome_unknown` counts as `retry`.

**Test.** `TestACancelAsksTheCoordinatorThatHandsOutItsStamp` in `client`.

State: fixed
