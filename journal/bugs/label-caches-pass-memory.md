# Each token had a label cache of its own, outside the memory limit

**Found by** a model tester (limits).

With 40 tokens and 60,000 keys, a gateway limited to 192 MiB reached 403 MiB.

A gateway has one cache, of at most a sixteenth of `memory`. An entry is the hash of client, group and label, so a client's tokens share their entries and no client sees another's.
A client's tokens share one tagger too. Making one for each token at each reload was why removing one of 5,000 tokens took 2.1 s.

Test: `TestAllTokensLabelsStayWithinOneBound` in `internal/node/apiserver/admission`.

State: fixed
