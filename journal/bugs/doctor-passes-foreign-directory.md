# `doctor` passed on another party's data directory

**Found by** a model tester (operators' tools).

**Cause.** It checked that the directory could be written, and read nothing in it.

**Fix.** It fails if the directory has copies of policies and none opens with this party's secret and cell. The party itself [now refuses too](party-overwrites-foreign-directory.md).

**Test.** `TestDoctorKnowsAnotherPartysDataDirectory`.

State: fixed
