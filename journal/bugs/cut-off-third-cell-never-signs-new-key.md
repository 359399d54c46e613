# A gateway whose home cell was cut off from the others never signed with a new key

**Found by** a model tester, on real processes.

**How it showed.** The third cell lost its links to the other two, and a key was made. For as long as the cut lasted, that cell's gateway gave calls and jobs for the key a bare `retry`, though it reached all 21 parties.

**Cause.** The cell still had lanes, so the coordinator gave out its stamps. Nothing told a caller or a job to give up such an ID.

**Fix.** A coordinator compares how many runs of keys four parties of each cell have. A cell that has lacked some for 1.5 s ranks last for new IDs, until it keeps up again. A request for a key that four parties lack, while their twins in the first cell are out of reach, is in doubt.

**Cost.** A cell that lags takes no new IDs, even for old keys, while another can sign. The others carry its load.

**Test.** `TestACellIsBehindOnlyWhileItIsSlowToCopyKeys` and `TestACellThatLacksKeysRanksLast` in `internal/coordinator/router`, and `TestARequestForANewKeyIsInDoubtInACellThatIsCutOff` in `internal/keys`.

State: fixed
