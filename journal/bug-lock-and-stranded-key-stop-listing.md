# After two creates are cut short, listings stop until that create is repeated

**Found by** a model tester (keys and cells).

**How it shows.** Cell 0 dies while making a label, and is removed. The client repeats its call, and the coordinator dies after cell 1 has stored the transcript and before it is certified. Cell 0's parties then start again, and cell 1 copies the stranded run. With every party up, listings and lookups of absent labels get `retry`. No alarm names the label. Nothing is lost, and no answer is wrong.

**Cause.** The later lock does not yield to the stranded run, and blocks it, so that run is never settled. Only a create finishes a lock. A party [withholds listings](bug-listing-omits-key-after-failover.md) beside such a run.

**Why it is open.** No fix was tried. Parties could finish a lock by themselves, which takes new messages. Or they could list once all seven are known to hold the later lock, which they do not tell each other. One party's lock does not show that no client knows the run.

**Way out.** Repeat the create that failed.

**Test**, expected to fail: `TestALockBesideAStrandedKeyStopsNoListing` in `internal/keys`.

State: open
