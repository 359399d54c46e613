# A party that was cut off showed a revoked client's signatures to a dishonest coordinator

**Found by** reading the rule on revocations.

**How it showed.** Three parties were cut off from the other four, whose operators then revoked a client. A coordinator that relayed no policy asked the three with that client's tags, and got its stored signatures.

**Cause.** A party confirmed its policies with its peers once, at its start. An honest coordinator needs four parties' consent, but a dishonest one needs only the result.

**Fix.** A party shows no stored signature while fewer than three peers answer it. It says that it did not look. Any four parties include one whose operator signed the revocation. Refusing every question was tried first, but would have kept final answers about unsigned IDs waiting for those parties.

It costs a `retry` where the only copies of a signature are at parties that are cut off from their peers. A host that also stops the party's clock, or drops only its policies, can still hide the revocation from it.

**Test.** `TestAPartyThatIsCutOffShowsARevokedClientNothing` in `internal/testing/sim`.

State: fixed
