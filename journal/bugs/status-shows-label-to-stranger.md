# The `label_clash` alarm showed a label and its group to anyone who could reach a coordinator

**Found by** a model tester (the operator's tools).

The alarm's detail named both, and the status needs no rights. It gives only a count, and the runbook shows how a client that may list the keys finds the label.
No other alarm's detail holds a label, a group or a key.

Test: `TestAnAlarmNamesNoLabelOrGroup` in `internal/keys`.

State: fixed
