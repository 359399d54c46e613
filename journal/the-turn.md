# Who runs a step

**Stands.** The code is in `internal/host/process`.

## The problem

Across three sites, a cell of 4-core signers stopped at about 180,000 signatures a second while each signer was only
70 to 78% busy. The journal's cost figures said that it should do far more.

## Wrong guesses

Each of these was tried, and each was worth keeping, but together they only took the cell from 161,000/s at 1,500-byte
packets (c6507ff) to 176,000/s with large ones (370b259), of 200,000 offered.

- Coordinators swung between lanes together ([controllers](controllers.md)).
- Hashing and shares ran under the mutex.
- Timer slack stretched Go's nap before a thread takes a woken goroutine.

A CPU profile cannot show idle cores. A two-second execution trace of one signer did: of the 8 core-seconds that its
four job slots had, workers spent 3.5 blocked on the step mutex, and readers another 5.0. Steps themselves took about
half of the wall time. A worker needed the mutex to report its job and take the next, and kept its slot meanwhile. Under
contention Go's mutex hands itself to the oldest waiter, which then waited for a core behind jobs of 2.5 ms, holding
the mutex and running nothing.

## Options

| Option | Outcome |
|---|---|
| More job slots than cores | Not built. It hides the idle slot, but lengthens the wait of the mutex's owner for a core. |
| One goroutine that runs all steps | Not built. Every event would pay a hand-off, which on a virtual machine costs more than most steps. |
| **Whoever finds the turn free runs every waiting step; others leave theirs behind** | Built (85c1ea9) |

The turn is then only ever held by a goroutine that is running, and the job queues have a short lock of their own. An
idle process still runs each step on the goroutine that had the event. After one batch the holder goes back to its
own work, and starts a goroutine for what has come since, so no reader is kept from its socket.

| 20 s, three sites, large packets, V = 60 to 63 µs | Mutex (370b259) | Combining (85c1ea9) |
|---|---|---|
| Signed of 200,000/s | 176,385/s | 196,062/s |
| Its p50 | 174 ms | 119 ms |
| Most signed under overload | 190,935/s | 210,546/s |
| Parties' CPU a signature | 90 to 94 µs | 82 to 83 µs |

These are single runs, on two sets of machines of one kind, with a few other commits between them. 1aa62fc on the first
set kept 99.4% in time at 90,000/s and 98.96% at 130,000/s.

## A freeze that came with the timer slack

The independent check capped two disks at 20 operations a second and killed three other parties. The two slow parties
then fell silent for 2 to 3 s at a time, and 76% of a window was late. All 64 disk workers were in syncs, which looked
like the cause and was not. Nor was the virtual machine: under the same cap and 64 syncing threads, a plain UDP sender
never paused for more than 12 ms.

The change that made timers exact under load used `syscall.AllThreadsSyscall`. That stops the world until every thread
has taken a signal, and a thread in `fdatasync` takes none. It ran when load crossed 1.25 cores, which is just when
three parties die or come back. Now each thread sets its own slack as it starts a job, and the linter forbids the call
anywhere but at start. This was found by reading, and no test reproduces it: the harness's slow disk can be
interrupted, and a real one cannot.

## What is left

Under overload the signers used from 2.6 to 3.5 of their four cores. About 0.4 of each is the machines' own tunnel. Of a
party's CPU, 45% is curve arithmetic and 10% is `write` on the result store.
