# The manual's cure for a lost policy switched a disabled key back on, and lifted the second approver

**Found by** a model tester (the operator's tools).

Four operators had disabled a key and named an approver, and `policy await` had confirmed both. One of them ran `policy init --lost` and added its clients again.
The disabled key then signed, and so did the guarded one with no approval.

The command signed empty rules. That is safe for what a policy allows, but disabled keys, approvers and quarantines forbid. It asks the parties for the operator's
last policy, in signed answers to a fresh challenge, and keeps those three. A client that had an approver stays listed with no group, and `add-client` fills that entry in.
Restoring the whole policy would have saved typing, but hostile hosts could then hand back a revoked client; taking only what forbids is safe from any copy.

The command needs the cluster's URL, or `--offline`, which says what must be set again.

Test: `TestALostPolicyKeepsWhatItForbade` in `test/access`.

State: fixed
