# Four old parties that lie or have lost a key can end a handover without it

**Found by** a model's review of the cryptography.

**How it showed.** By reading. A handover ends on four old parties' word that the successor has all their keys. If all four lie, or were rolled back while the other three are out of reach, that word leaves keys out.

**Cause.** Any four old parties must be enough, since a succession is how a cluster gets over the loss of three. Four that agree look the same whether or not the absent three know more.

**What was tried.** Demanding all seven would make a lost operator's keys impossible to hand over. Two neighbouring faults need no liar, and are fixed: [the second cell never closed](old-second-cell-never-closes.md), and [it showed keys that were finished late](old-listing-omits-late-key.md). For the rest, `succession check` compares the successor with each operator's backup and with the clients' lists before anything is destroyed, and a second `succession run` hands over what was left.

**Test.** `TestTheRetirementCheckNamesWhatIsMissing` in test/e2e, and `TestAKeyThatTurnsUpLateIsHandedOverToo` in internal/keys.

State: no fix
