# A successor that had lost its disks asked for a second handover, which gave its labels second keys

**Found by** a model tester (successions).

It could not tell a first handover from a repeat. A successor needs the [marks of a new epoch](../empty-disks.md) too, and without them asks for its own backup.

Test: `TestAWipedSuccessorMakesNoKeyAfterASecondHandover` in `internal/keys`.

State: fixed
