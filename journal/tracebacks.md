# What a party may tell its host

**Stands.** The code is in `internal/host/console`.

## Problem

A host that is kept out of a party's memory still reads its log and its admin pages. Go's goroutine profile prints the
argument words of every frame. On `1aa62fc` it showed 64 bits of the key of 75 of 1,500 nonce blocks, and 192 bits of two.
A block's key and one share give the key share. SIGQUIT and every crash use the same printer. The leak scanner missed it,
because it looked for all 32 bytes of a secret in a row, and read no page.

## Options

| Option | Outcome |
|---|---|
| Remove the profiles only | SIGQUIT, SIGABRT, a panic and a fatal error still print words. The test runs each with no shield, and sees the word. |
| `GOTRACEBACK=none` | The host sets the environment. |
| Send crashes to a child process that strips the words | Not built: the words would cross a pipe that the host can read. |
| Point descriptor 2 at /dev/null, and report from program counters (chosen) | No word in any of seven ways of crashing. |

The shield is in the command line's entry point, not in `party`. Backup, audit, doctor and `dev` read the same secret,
and a list of commands would go out of date. A coordinator turns tracebacks back on.

## What it costs

A recovered panic still logs function names and lines, but not its value. A fatal runtime error, or a panic in a goroutine
with no guard, leaves only exit status 2. Debugging those takes `make profile`.

An undumpable process hides `/proc/PID/fd` from all but root, and the harness needs it to drop unsynced writes. Its
seccomp filter now acknowledges that one call without making it, as a hostile kernel could.

## The log

Lines were written inside steps, so a full pipe froze the node while `/readyz` said 200. They now go to a queue of 1 MiB
and are dropped past that. Making the descriptor non-blocking was rejected, since the flag is shared with every process
that holds it. Readiness takes an empty step twice a second, because a flag that steps maintain stays true when they stop.
The same hang made SIGTERM useless, as a drain is a step, so stopping has a deadline of its own.

## Finding pieces

The scanner now looks for any 8 bytes of a secret. With 480,000 secrets that is 12 million pieces, so each offset costs a
cache miss: 20 MB/s against 424 MB/s for whole secrets, on a busy machine. Logs and pages always get it. Of parties' messages,
one in 64 of each type does, since all of them would take several cores at the peak; a bug that leaks does so every time.
Disks and all traffic are searched for whole secrets.

At first pages were read only under load, and a `make profile` build failed the search in 2 runs of 17, whose details were not kept. The
nonces that the harness can know are on stacks while the pools fill. Reading pages then caught that build in both of two runs, each
time in the goroutine profile, and found nothing in the normal build.
