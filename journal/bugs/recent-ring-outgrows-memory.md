# A party with the least `memory` outgrew it on a sound disk

**Found by** a model tester (storage, by reading), and then shown: with 63 MiB and a pool of 100,000, a party took 77 MiB after 500,000 signatures.

**Cause.** The ring of recent signatures grew to 22 MiB, whatever `memory` was.

**Fix.** It takes at most a sixteenth of `memory`, so it is smaller only below 352 MiB. The same run then has a resident size of 68 MiB, which counts the program's own file. A small ring showed a second fault: writes that began together could be given the same rows, so that a row had one record's name and another's signature. A write whose rows a later one has taken now fills none.

**Test.** `TestRecentSignaturesKeepToTheirMemory`.

State: fixed
