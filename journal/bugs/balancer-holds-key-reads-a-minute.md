# Behind the shipped HAProxy, a read of one key hung for a minute when a gateway froze

**Found by** a model tester (connectors).

Every call about keys had the minute that only making them needs. A listing gets 6 s, and a read of one key the usual 1.3 s.

Test: `TestTheBalancerWaitsNoMinuteForOneKey` in `test/interop`.

State: fixed
