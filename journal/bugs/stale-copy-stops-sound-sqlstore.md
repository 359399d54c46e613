# One job that is sent to a stale copy stops the sound `sqlstore` too

**Found by** a model tester, on real processes.

A worker that has been idle meets a snapshot, and is refused. Back at the sound server, every worker is refused.

**Cause.** Only a new writer asks the parties before it leaves a mark.

**Fix.** So does one that has not heard from them for 250 ms.

**Cost.** One read and one trip to the parties, after such a pause. If two copies run at once, a worker that goes to the stale one within 250 ms of its last job can still stop both. Neither gives a wrong answer.

**Test.** `TestAnIdleWorkerAtAStaleCopyStopsNoSoundOne` in `test/interop`.

State: fixed
