# `status` did not say that no key could be made, or which links were broken

**Found by** model testers. A new cluster in which one party lacked its `first-start` file showed "7 of 7 parties ready" and "No alarms". So did one in which no four parties were all connected.

**Cause.** A party gave a reason only when it could not sign. The links were in the JSON, and only those on TCP were printed.

**Fix.** Each party of the cell that makes keys reports what it would answer to a new key: that it refuses, or that it is unsure. `status` applies the coordinator's own rule, which is that all seven take part and four are sure, and prints the reasons if that fails. It also lists each node that does not hear a party which is known to run, and says when that leaves no four that hear one another. A party that nobody hears is down, and is not listed again.

These are not alarms. An alarm stays listed for an hour, and both conditions come and go with every restart. The alerts for missing parties already cover them. `doctor` gives a party's own reason as a warning, since an epoch that has a successor rightly makes no keys.

**Tests.** `TestStatusSaysWhyNoKeyCanBeMade` and `TestStatusNamesBrokenLinks` in `internal/ops/oncall`, and `TestEveryPartySaysThatANewClusterLacksAMark` in `internal/keys`.

State: fixed
