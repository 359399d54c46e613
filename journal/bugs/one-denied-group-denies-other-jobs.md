# Taking one group from a client gave `denied` to its repeated jobs in other groups

**Found by** a model tester.

While `policy deny-group` took effect, 1 to 3 repeats of a signed job in another group got `denied`.

**Cause.** A gateway gathers its questions about freezes, and gave one group's refusal to all of them.

**Fix.** A refusal goes only to the jobs of its group.

**Cost.** None.

**Test.** None is left, since [those questions are gone](repeated-jobs-of-many-groups-never-end.md), and the parties answer for each key by itself.

State: fixed
