# One lost DNS record stopped the balancer, which never followed a new address

**Found by** a model tester.

HAProxy would not start with one name gone, and signed nothing after both gateways had moved.

**Cause.** The file had no `init-addr` and no `resolvers`.

**Fix.** It has both. While DNS fails, a gateway keeps its last address. It prefers IPv4: a model tester showed that HAProxy otherwise moves every gateway to IPv6, even on a host that has none.

**Cost.** HAProxy's resolver reads neither `/etc/hosts` nor search domains, and drops a name that DNS has denied for 30 s. The guide leaves it out for names in that file. A long `hold nx` would only put that off for 24 days.

**Test.** `TestTheBalancerFollowsOneGatewaysNameWhileTheOthersHaveNone` in `test/interop`.

State: fixed
