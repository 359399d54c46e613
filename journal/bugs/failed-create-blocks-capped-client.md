# One failed create stops a capped client making keys, for good

**Found by** a model tester.

**Steps.** Cap a client at 1,000 keys; it has 3. Fill one party's `keys/` volume, and create 997 labels, which gets `retry`. Free the volume. Create one other label.

**Result.** `retry` after 8 s in 6 of 6 calls, before and after restarting every node: "other calls are making the last keys that this client's groups may have". No call is under way, 3 keys are listed, and `status` says "No alarms". Nothing names the labels that hold the room.

**Cause.** The failed run leaves a lock at each party that stored it. `internal/keys/create/limit.go` counts locks as under way, but a lock ends only if its own labels are asked for again. `create/finish.go` finishes locks only for a wiped party. Every abandoned failure thus takes part of the cap.

**Test.** `failed-create-blocks-capped-client.mjs`, for `test/open/run`.

State: open
