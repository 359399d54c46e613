# The packages' new budget was spent on gateways that were down

**Found by** a model tester.

With one gateway dead, a backlog drained at about ten calls a second and timed out, where 0.8.0 had cleared it at once. Five stuck jobs a second left nothing for a failover either. No release had this.

**Cause.** Each repeat cost one try, and a call's order of gateways is fixed. So a backlog paid for the dead one first, and an answer refunded less than its call had spent. Calls that kept getting `retry` also took all that trickled in.

**Fix.** One payment covers a round of all the gateways, and a new call earns that much less. Half the savings are kept for first rounds. Leaving a gateway that fails at once is free. Stuck calls still won most later rounds, so every answer now earns the refund, a first try's too, unless its gateway is shedding load. The tester's script showed that last part, which has no test of its own.

**Cost.** A full purse pays for 32 rounds, and not 32 tries.

**Test.** "a backlog gets past gateways that refuse all" and "calls that are stuck leave enough for a failover", in both packages.

State: fixed
