# `succession run --gone` is not signed by the operators

**Found by** a model's reading of the code. It was not run.

A dishonest coordinator can name living parties as lost, so that the old parties hand over without hearing them.

**Why it is no bug.** The flag waives only the wait for all seven. Four old parties must still agree on the keys, and see their freezes carried. Every confirmed key is on all seven disks, and every freeze that succeeded is on one of any four. So it takes hosts that roll back, or parties that lie, beyond what rules 16 and 23 withstand. The threat model says so, and `succession check` finds the missing keys before anything is destroyed.

State: no bug
