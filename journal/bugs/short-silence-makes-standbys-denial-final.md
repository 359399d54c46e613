# A short silence of the sound gateway made a standby's denial final

**Found by** the gate, once, under the race detector.

The Go SDK's thaw was `denied`, though a listed gateway would have served it.

**Cause.** The SDK left the sound gateway after 70 ms of silence, for the one that had just refused, and then counted it as out of reach.

**Fix.** Once it doubts a refusal, it waits for each other gateway until that answers or its connection is given up.

**Cost.** With a frozen gateway on the list, a true denial can take 1.5 s longer.

**Test.** `TestAShortSilenceMakesNoStandbysDenialFinal` in `client`.

State: fixed
