# The Python package read the whole CA store for each TLS connection

**Found by** a model tester.

At 400 jobs a second, up to 1,371 of 4,800 took over a second.

**Cause.** Each connection built its own `SSLContext`, in 35 ms. The delay set off hedges, which opened more.

**Fix.** A process builds one for each client. That alone was worse: Debian's urllib3 loads its own file into a context that it is given, for each connection, unless `ca_certs` is `None`. The tester's script showed it, and the first unit test did not.

**Cost.** A changed file of authorities needs a new client, as in Node.js.

**Test.** `test_connections_share_one_reading_of_the_authorities` in `packages/python`.

State: fixed
