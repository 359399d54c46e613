# A broken signer can deny a signature while the other signers are out of reach

**Found by** reading, as a lead. The simulator then showed it.

**How it shows.** Parties 1 to 4 sign an ID and store it, while the other three are cut off. Then 1 to 3 are out of reach, and 4 lies that it knows nothing. A cancel gives `never_signed`, and a lookup `not_found`. Under a closed stamp, a liar that is one of a signature's two holders causes `outcome_unknown` while the other is away. With an honest holder in reach, the call gets its signature.

**Cause.** Four seats may share only one with a lane, so that one's word decides.

**Why there is no fix.** The replies are the same as for an ID that was never sent, with three parties down. Rule 31 promises that ID a final answer. To outvote three liars would take all seven seats, so no cancel would have an outcome while any party was down. Waiting 30 s for the silent three would only put the wrong answer off, and would delay every true `never_signed` after a site is lost. The [threat model](../docs/threat-model.md#what-is-not) states the case.

**Test**, expected to fail: `TestOneSignerCannotDenyASignature` in `internal/testing/sim`. It covers only the cancel.

State: no fix
