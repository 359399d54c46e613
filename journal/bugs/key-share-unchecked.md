# The core signed with whatever key share it was handed

**Found by** planting bugs outside the core.

**How it showed.** A key store that gave two memory clones different secrets for one key made them release different shares under 200 nonces. A bit that flips in one clone's table would do the same.

**Cause.** A share was checked against the key's commitments once, when its transcript was opened. The claim covers the hash of those commitments, but nothing tied the secret to that hash afterwards.

**Fix.** The check now leaves a bond: 16 bytes of SHA-256 over the secret and that hash. The core tests the bond before each of its two passes. Testing it afterwards released nothing wrong, but did compute a second share under one nonce, which the planted bug showed. If it fails, that request's share is withheld, the rest of the batch goes on, and the party raises `bad_share` about itself. A test lets only two files of the product make a bond.

| Option | Why not |
|---|---|
| Check the share against its verification share at each use | It needs the key's commitments in memory, 256 bytes for each key, and curve work for each share. |
| Check all shares again at each start | A start would read every transcript, which the log of shares exists to avoid. It would also miss a later change in memory. |

It costs 16 bytes for each key and two hashes for each share. The stored format is unchanged: the bond is made again as a sealed record is read, so those few lines stay trusted.

**Tests.** `TestAKeyShareSignsOnlyForTheVerificationSharesThatItWasCheckedAgainst` in `internal/safety`, and `TestADamagedKeyShareIsReportedAndSpoilsNoOtherRequest` in `internal/party/spend`. The planted bug is no longer marked as trusted, so `make mutants MUTANTS=--outside` fails if it reuses a nonce.

State: fixed
