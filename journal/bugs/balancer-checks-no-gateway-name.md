# The supplied balancer gave tokens to any server with a certificate from the same authority

**Found by** a model tester.

With no `sni`, HAProxy checks only the chain, and a stranger at a gateway's address got 10 of 30 tokens. Since 3.3 it checks the caller's `Host` instead, so the same file signed nothing there.

Each server is now named as its certificate is, and `sni srv_name` is a default. `sni str(NAME)` on each line would have left a line that lacks it unchecked.

Test: `TestTheBalancerChecksEachGatewaysName` in `test/interop`. The old file failed it on 2.6.12 and on 3.3.0.

State: fixed
