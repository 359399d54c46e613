# The supplied balancer had no log or statistics, and warned at its start

**Found by** a model tester.

It now logs its gateways' states and the calls that failed or were sent again, with at most 12 bytes of a path, since a token has 16 or more. Statistics are on a loopback port.

The warning was about `req.len`. 3.3 adds one about running as root, so it now changes to the user `haproxy`. It still warns if it has under 48,000 descriptors, which is true. Without a global `maxconn` it would not, but callers could then take every connection, and leave none for the local step.

Test: `TestTheBalancerLogsFailuresAndNoToken` in `test/interop`.

State: fixed
