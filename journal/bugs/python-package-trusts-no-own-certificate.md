# The Python package could not reach a gateway that was set up by the manual

**Found by** a model tester.

With Debian's `urllib3`, every call to a gateway with a certificate of its own ended in `Retry`.

**Cause.** That build ignores `SSL_CERT_FILE` and `SSL_CERT_DIR`, and the package gave it no other.

**Fix.** The package passes OpenSSL's own paths, which follow those two. docs/packages.md names the variable for each language.

**Cost.** None.

**Test.** `test_a_certificate_is_trusted_only_if_the_environment_names_it` in `packages/python`.

State: fixed
