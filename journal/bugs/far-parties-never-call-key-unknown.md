# Beside an unfinished run, distant parties never called a key unknown

**Found by** a model, by reading, and shown in the simulator.

**How it showed.** With round trips of 140 ms or more, and any run of keys unfinished, a request for a mistyped key got `retry` at every try.

**Cause.** Any lock made a party unsure of every key that it lacked. The coordinator then asked the parties to ask their peers, which took longer than a call may.

**Fix.** A lock makes a party unsure only of its own keys.

**Cost.** None.

**What is left.** By reading, the same can happen in a cell that does not make keys, whose parties must always ask their twins. It takes round trips to them at which no signature comes within 250 ms either. The answer is a prompt `retry`, and `keys show` has longer to find out.

**Test.** `TestFarPartiesCallAKeyUnknownBesideAnUnfinishedRun` in internal/testing/sim.

State: fixed
