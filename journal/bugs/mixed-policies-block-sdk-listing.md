# Operators who differed on two groups stopped a client's listings

**Found by** a model tester (clients and connectors).

**How it showed.** Two operators had not yet given a client one group, and two others another. The client signed with both, but every listing by the SDK got `retry`.

**Cause.** The SDK asked for vouchers over a whole page, and only three parties allowed all its groups.

**Fix.** If that fails, it asks about half of the page's groups at a time, down to single groups. The first group that fails ends the call.

**Cost.** When vouchers cannot be had at all, a page of many groups is refused after up to ten more calls.

**Test.** `TestAListingNeedsNotTheSamePartiesForEachGroup` in `test/access`.

State: fixed
