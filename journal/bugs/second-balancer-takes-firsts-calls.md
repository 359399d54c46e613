# A second HAProxy on the host took half of the first one's calls

**Found by** a model tester.

Both bound the local ports with `SO_REUSEPORT`, and 116 of 200 calls went to the wrong gateways with their token. With `noreuseport` the second does not start. A Unix socket would be worse, since the second would silently take it over.

**Cost.** A reload must hand the listeners on, as HAProxy's master process does.

Tests: `TestASecondBalancerCannotShareTheLocalPorts` in `test/interop`. `TestASecondBalancerCanStartBesideTheFirst` asked for the very state that leaked, as a stand-in for a reload. `TestAReloadOfTheBalancerRefusesNoConnection` replaces it with three real ones.

State: fixed
