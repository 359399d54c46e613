# An upgrade across wire versions leaves unsigned IDs in doubt

**Found by** the test of upgrades under load.

**How it shows.** IDs that were made before the fourth party's upgrade, and were not yet signed, get `outcome_unknown`. From c0fd6de at 2,000 a second that was 81 of 40,287 requests. No returned signature was lost.

**Cause.** A restarted party gets its seat in a stamp back from its peers, and the two halves cannot talk. So once four are upgraded, the old stamps have fewer than four seats.

**Why it has no fix.** The old half's knowledge is in the memory of a release that is already out, and it writes none of that down. The new half could ask for it only in the old protocol, which gives signatures before they are stored. An ID whose stamp has ended is [in doubt for the same reason](unsigned-id-ends-in-doubt.md) after any restart of four parties.

**Test.** `TestUpgradeInTwoHalves` in test/upgrade allows that refusal and no other, and then asks for every returned signature again.

State: no fix
