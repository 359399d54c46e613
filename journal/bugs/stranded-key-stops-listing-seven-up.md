# One create that was cut short stopped all listing, with all seven parties up

**Found by** a model tester (backups and cells).

The cause and the fix are those of [the case with a party down](stranded-key-stops-listing.md).

Test: `TestAStrandedKeyStopsNoListingAfterRestarts` in `internal/keys`.

State: fixed
