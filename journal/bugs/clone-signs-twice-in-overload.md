# In an overload, one memory clone gives an ID two signatures

**Found by** a model tester. The clone was the harness's process, and the other nodes were unchanged. At twice the parties' capacity, with some IDs sent to two coordinators within 60 ms, 1 to 6 IDs of 200,000 had two signatures. No nonce was reused. 0.8.0 does it too.

**Cause.** A canvass must have a time limit, or [no four parties could sign alone](clone-and-split-sign-twice.md). The overload's own queues are the delay that a host would otherwise have to make.

**Tried.** A canvass that waits 450 ms while calls meet a queue ([patch](clone-signs-twice-in-overload.patch)) still left 4 and 5 such IDs.

**Test**, expected to fail: `test/open/testdata/campaign/clone-signs-twice-in-overload.mjs`.

State: open
