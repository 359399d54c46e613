# A replica that hears its restored twin late makes no keys

**Found by** a model that read a changed test, on real processes.

Every disk is lost, the latest backup is restored in the second cell, and the coordinators have their notes. The restored party is paused while its replica starts and copies from its peers. In two runs of four, no key was then made until a coordinator restarted. With no pause, keys were made.

**Cause.** Only a comparison with a coordinator's tallies ended the doubt about a restore, and a coordinator stops showing those that a party has met. The replica met them first, and took its twin's doubt afterwards.

**Fix.** That of `stale-note-checks-restore` covers it: a party remembers what each comparison showed, and `reviewRestore` runs on every tick. Eight runs of eight then made keys.

**Test.** `TestNotesCheckARestoreThatAReplicaHearsOfLate`.

State: fixed
