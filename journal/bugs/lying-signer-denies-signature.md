# A broken signer can deny a signature while the other signers are out of reach

**Found by** reading, as a lead. The simulator then showed it.

**How it shows.** Parties 1 to 4 sign an ID and store it, while the other three are cut off. Then 1 to 3 are out of reach, and 4 lies that it knows nothing. A cancel gives `never_signed`, and a lookup `not_found`. A liar can no longer cause `outcome_unknown` while an honest holder is away, since [that takes all seven](../only-proofs-are-final.md). With an honest holder in reach, the call gets its signature.

**Cause.** Four seats may share only one with a lane, so that one's word decides.

**Why there is no fix.** The replies are the same as for an ID that was never sent, with three parties down. A lane and any four seats may share just one party, so each seat more that an answer takes outvotes one liar more, and three take all seven. No cancel could then prove `never_signed` while any party was down, and no job could change its message after a site was lost. Waiting for the silent three would only put the wrong answer off. The [threat model](../../docs/threat-model.md#what-is-not) states the case.

**Test**, expected to fail: `TestOneSignerCannotDenyASignature` in `internal/testing/sim`. `TestOneLiarCannotCallAnOutcomeUnknownWhileAHolderIsAway` covers the part that is mended.

State: no fix
