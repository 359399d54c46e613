# The Python package cannot reach a gateway that was set up by the manual

**Found by** a model tester.

**Steps.** Give a gateway the certificate that `docs/setup.md`, step 7, makes. Sign a job with Debian 12's Python and `urllib3`, which `.ci/install` uses.

**Result.** `Client` has no such setting, and both `SSL_CERT_FILE` and `SSL_CERT_DIR` are ignored. Each call retries until its timeout (a minute for the page's example), and then raises `Retry`, which tells the caller to send it again. What is left is to make the whole machine trust that certificate. TypeScript works with `NODE_EXTRA_CA_CERTS`, which no page mentions. PyPI's `urllib3` was not tried.

**Cause.** `packages/python/oncesig/_gateways.py` gives `PoolManager` no trust settings, and Debian's `urllib3` then uses only `/etc/ssl/certs/ca-certificates.crt`.

**Test.** `python-package-trusts-no-own-certificate.mjs`, for `test/open/run`.

State: open
