# A party that dies of a fatal runtime error leaves only exit status 2

**Found by** [shielding the tracebacks](../tracebacks.md#what-it-costs).

**What was mended.** A panic in a step or a job logged its place, but not one in a handshake, a dial, a slow write or the daemon's own loops. Those do now.

**Why the rest has no fix.** After a fatal error, such as running out of memory, no Go code runs. The runtime writes its reason and then its tracebacks to descriptor 2, and those hold words of nonces and shares. Whatever could part the two would read them from a pipe or a file, and so could the host. Rule 26 forbids that. `make profile` builds a party that says everything, for a cluster with no real keys.

| Option | Why not |
|---|---|
| `debug.SetCrashOutput` | Tried with Go 1.26, on a fatal error. It gets the traceback, with an argument word, and not the line with the reason. |
| Make descriptor 2 a memory file of a few dozen bytes, which another process reads | Argued. The runtime's first bytes are not always its reason. They are the value of an unguarded panic, or the words that it found to be wrong. "fatal error: runtime: out of memory" needs 35 bytes, which leaves 28 of a panic's value with a process that the host controls. |

Log lines past a queue of 1 MiB are dropped for a like reason: a party that waited for its log could be frozen by whoever reads it.

**Test.** `TestACrashAndSIGQUITStillSayWhere` and `TestNoWayOfCrashingPrintsAStackWord` in `internal/host/console`.

State: no fix
