# A fork that stays linked is never shown what its twin has gained

**Found by** seed 303015 of the simulator, with `bip445`.

Every party is forked, and a coordinator is linked to both runs of each. One side makes a key, and dies. The other side was compared with the coordinator's tallies only when it linked up, so it is believed that there is no such key. In the seed one party had restarted and knew better, so the caller got a bare `retry` for ever, and could not give its ID up. With none restarted, the coordinator would have called the key unknown, against rule 41.

**Fix.** When one run of a party raises its tally, the party's other runs are compared again. Without a fork nothing more is sent.

**Test.** `TestForksAreComparedWithWhatTheirTwinsGain` in `internal/coordinator/desk`.

State: fixed
