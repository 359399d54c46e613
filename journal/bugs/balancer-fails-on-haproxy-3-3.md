# With HAProxy 3.3 or later, the supplied balancer signed nothing

**Found by** a model tester.

The cause, the fix and the test are those of [the missing check of names](balancer-checks-no-gateway-name.md). HAProxy's manual describes the change under `sni-auto`.

The balancer's tests were run once with 3.0.0, 3.3.0 and 3.5.0, built from source and put first on `PATH`. The gate has only Debian's 2.6.

State: fixed
