# A few listings at once stalled all signing at the coordinator

**Found by** a model tester (overload).

With 16 listers, 8% of signatures were in time. Pages of 10,000 keys were sorted and merged inside the coordinator's step. That is done in a job of low priority.

Test: `TestPagesAreMergedOutsideTheStep` in `internal/coordinator/desk`.

State: fixed
