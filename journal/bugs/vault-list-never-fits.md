# Vault's `LIST transit/keys` got 503 for ever on an idle gateway with 60,000 keys

**Found by** a model tester (limits).

The call fetches every page, and kept each page's charge of 7.7 MB. It gives that back once the page is reduced to names, and keeps only what the names cost, about 80 bytes for a short one.

Test: `TestVaultsListingHoldsOnePageAtATime` in `internal/node/apiserver`.

State: fixed
