# A coordinator that had just started handed out a stamp with only four seats

**Found by** a model tester (request IDs).

It opened a stamp as soon as four links were up, and every caller that had been waiting took that one. One planned restart then closed it, and 5 of 5 new IDs got `outcome_unknown`.

Once four parties are in reach, after a start or a cut, the others have 600 ms to follow before a stamp is opened without them. The cost is that a coordinator which starts while a party is down is ready 0.6 s later. A stamp that still has four seats is handed out meanwhile.

Test: `TestACoordinatorsFirstStampSeatsEveryParty` in `internal/testing/sim`.

State: fixed
