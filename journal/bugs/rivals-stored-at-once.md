# Two client processes that stored rival successors at once could hide one

**Found by** a model's review of the cryptography.

**How it showed.** Each read the shared files before the other wrote, so the later write stood alone, and a restart followed it without stopping.

**Cause.** Reading and then writing the two files was not one step.

**Fix.** A process first writes the successor to a file of its own, and then reads all such files, so one of the two sees both. It removes that file once the successor is stored, unless there is a rival. A lock would have let a paused process hold up the others.

**Test.** `TestRivalsThatAreStoredAtOnceStopTheNextRun` in internal/caller/line.

State: fixed
