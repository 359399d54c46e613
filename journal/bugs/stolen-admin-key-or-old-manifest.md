# A stolen admin key can freeze its party's policy, and a host can start a coordinator on an old manifest

**Found by** reading the rule on signed state.

**The admin key.** Its thief can sign a policy with the highest version, which none can follow. A cap on versions would change nothing: the thief can sign whatever the owner can, and so outbid each of the owner's policies. One operator's policy lets nobody sign, since that takes four. A succession replaces the key.

**The manifest.** A coordinator keeps nothing that its host cannot roll back, and that host could as well run a dishonest one. So the parties are the guard: they refuse a coordinator that any revision has removed.

**Test.** `TestRemovedCoordinatorIsCutOff` in `internal/host/process`.

State: no fix
