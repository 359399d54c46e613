# A fork that stays linked is never shown what its twin has gained

**Found by** seed 303015 of the simulator, with `bip445`.

Every party is forked, and a coordinator is linked to both runs of each. One side makes a key, and dies. The other side was compared with the coordinator's tallies only when it linked up, so it is believed that there is no such key. In the seed one party had restarted and knew better, so the caller got a bare `retry` for ever, and could not give its ID up. With none restarted, the coordinator would have called the key unknown, against rule 41.

**Fix.** A run that has counted fewer keys than its party once had is compared again whenever the note gains a tally of keys. Without a fork or a rollback nothing more is sent.

The first fix compared a run again only when its own twin's tally rose. The first few then passed, since it takes t tallies to show a loss. Two of the gate's storms failed on that.

**Test.** `TestForksAreComparedWithWhatTheirTwinsGain` in `internal/coordinator/desk`.

State: fixed
