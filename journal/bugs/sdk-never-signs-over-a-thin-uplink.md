# On a thin uplink, 32 large calls made the Go SDK fill the link with repeats, and sign almost none

**Found by** a model tester.

**How it showed.** At 5 Mbit/s, of 32 messages of 60 KB, one was signed in 40 s. The SDK sent 25 MB for their 1.9 MB. Plain JSON took 4.5 s.

**Cause.** The SDK counted tries, never bytes. It gave a try up 2.4 s after queueing it, though the queue was moving, and put a copy behind it. The word that an answer was taken waited in the same queue, so each answer was also handed over, with its whole message.

**Fix.** There are four parts.

- No try is given up while its connection keeps answering the oldest one.
- While most answers are held up on their way, a coordinator is sent only the bytes that it has lately answered in 400 ms. Hand-overs get that room first, and one that a caller needed earns back its cost.
- In such a jam, an answer waits for twice the queue's delay before it is handed over.
- Moving a call to another coordinator costs one try for each 14 KiB.

The burst now takes 5.2 s and 3.2 MB. A window from the first call on was turned down, since it would hold up every leap in load on a sound link.

**Cost.** A first burst still leaves whole, and what waits over a second of it is sent again as hand-overs. With several coordinators, some of it goes three times. A quiet caller moves only about eight calls of 60 KB at the first 70 ms of silence, and the rest 300 ms later.

**Test.** `TestABurstThatFillsAThinUplinkIsAllSigned` in `internal/caller`. All 15 of its cases failed before.

State: fixed
