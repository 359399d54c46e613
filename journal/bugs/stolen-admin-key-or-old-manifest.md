# A stolen admin key can freeze its party's policy, and a host can start a coordinator on an old manifest

**Found by** reading the rule on signed state.

**The admin key.** Its thief can sign a policy with the highest version, which none can follow. A cap on versions would change nothing: the thief can sign whatever the owner can, and so outbid each of the owner's policies. One operator's policy lets nobody sign, since that takes four. A succession replaces the key.

That was tried on real processes, with an empty policy of version 2^63-1 at party 7. All of 200 requests were signed, and making keys was `denied`, as it is if any one operator says so. A succession that only operators 1 to 4 signed then ended, and keys were made again.

A revision cannot replace the key instead. It is part of the party's card, which the epoch's ID hashes and each secret pins, and four operators who could swap it could take over a fifth's party.

**The manifest.** A coordinator keeps nothing that its host cannot roll back, and that host could as well run a dishonest one. So the parties are the guard: they refuse a coordinator that any revision has removed.

**Test.** `TestRemovedCoordinatorIsCutOff` in `internal/host/process`.

State: no fix
