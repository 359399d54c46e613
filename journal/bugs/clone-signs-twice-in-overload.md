# In an overload, one memory clone gives an ID two signatures

**Found by** a model tester. The clone was the harness's process, and the other nodes were unchanged. At twice the parties' capacity, with some IDs sent to two coordinators within 60 ms, 1 to 6 IDs of 200,000 had two signatures. No nonce was reused. 0.8.0 does it too.

**Cause.** A canvass must have a time limit, or [no four parties could sign alone](clone-and-split-sign-twice.md). The overload's own queues are the delay that a host would otherwise have to make.

| Tried | IDs with two signatures, in each run |
|---|---|
| A canvass waits 450 ms while calls meet a queue | 4; 5 |
| It then also waits for parties that are late ([patch](clone-signs-twice-in-overload.patch)) | 1; 2 |
| It always waits 450 ms, for every party that is not yet given up | 0 |

The last would make every call that moves in a failover late, and so every repeat beside three parties that withhold. That gives up the fourth promise for all, to guard against a host that could still split the parties. None of the three was kept.

**Test**, expected to fail: `test/open/testdata/campaign/clone-signs-twice-in-overload.mjs`.

State: open
