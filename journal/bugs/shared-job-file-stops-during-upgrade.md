# With a shared file of jobs, the upgrade's steps stopped every job from the first to the third

**Found by** a model tester (operators' tools).

Two gateways of 0.6.0 shared a file. Once one was upgraded, as step 1 said, neither signed a job until four parties had been. No job was lost or signed twice.

**Cause.** The changelog's order was wrong for them. The new gateway migrates the file, which the old one must then be unable to use, and has no parties of its own version yet.

**Fix.** The changelog has such gateways upgraded together, just after the fourth party. No code changed.

**Cost.** Jobs stop for that party's restart, the gateways' and the migration.

**Test.** None in the gate. The tester's script was changed to follow the new steps. Jobs were then signed before and after step 3, and kept their signatures.

State: fixed
