# The harness

**Stands.** The code is in `internal/testing/harness/capture`.

The figures here were taken on a 32-core machine that other work kept at a load of 60 to 400. CPU figures are good to
perhaps 20%; latencies are not quoted.

## Keeping every share

Half an hour at 30,000 signatures a second is 216 million shares. What the solver needs for one (message, commitments,
key) is about 400 bytes a signature, so keeping everything would write over 20 GB to the disk that the parties sync to.

| Option | Outcome |
|---|---|
| Keep all batches on disk | Not built: the size above |
| One hash table of all commitments | Not built: 16 bytes each is 3.5 GB before slack, and it cannot be merged across machines |
| A flag for each serial | Not built: a party that gives one nonce two names evades it |
| 16 bytes beside each leased commitment, spilled by block, sorted at the end | Chosen |

Observing costs 1.7 us a signature after decoding (`BenchmarkObserve`), and judging 216 million marks took 16 s on four
cores in 1.6 GiB (`BenchmarkJudge`). The point gets 80 bits because with 64, one half-hour run in 800 would report a reuse
that did not happen. Only D is filed, which halves the curve work and is stricter than filing the pair.

The price is that the verdict comes at the end, when the batches of an early reuse may have left the window. So a second
share at one serial, or one first commitment under two names, marks the block as suspect at once, and its batches are
kept. That only decides what the solver gets.

A takeover's answer carries a share and names no nonce. Indexing every attempt would cost on each request for a rare
event. They are matched at the end, by value or through the batches that some member never answered.

## Searching traffic for keys

There are 480,000 keys and shares to look for in every byte of traffic. A 32-byte secret wholly contains one of
the 8-byte words at every 24th byte, so the search probes a Bloom filter once in 24 bytes. The guess was that cache
misses in the 32 MiB filter would be the cost. Half of it was confirming false hits, at 24 binary searches each: 464 MB/s.
Asking the filter about each candidate's first and last word before searching gave 958 MB/s.

## Faults on the real binary

Unsynced writes and slow syncs could have come from a hook inside a special build, which would test another program, or
from FUSE or device-mapper, which need privileges. A seccomp notification filter needs neither. It is installed on the
one thread that starts the child, so there is no launcher either.

The first idea for restores was to copy the snapshot, which is 700 MB for a full reserve. Files that have not grown since
are linked back instead. Clones still copy, since two processes could otherwise append to one inode.

## What went wrong

- **Unary load collapsed inside the harness.** With a goroutine for each call, one stall left thousands waiting on gRPC's
  stream quota, and it never caught up: 7,253 of 30,000 a second, with the cluster on 2.5 cores. With 512 workers and a
  queue for each connection it carried 29,858. Time in the queue still counts.
- **A busy machine looks like a broken cluster.** One run of `ci.json` signed nothing for most of 14 s, just when removing
  a few files took 0.8 s, and the next run passed. The cause was never established, because nothing had been recorded.
  The report now has the harness's own lateness, the machine's busy cores and the slowest of its own test syncs. Misses
  that fell in the same seconds of four unrelated runs were then easy to put down to the machine.

At 30,000 a second the harness used 4.8 cores: half of that in `ed25519.Verify`, and 1.3 cores on the links and checks.

## How it checks

**It reads every link.** Nodes dial the harness in place of each other. It holds every secret, so it can decrypt each message before it passes it on.

**It looks for a reused nonce.** It files every signature share under the nonce that made it. If one nonce has two shares, a solver tries to recover the party's key share from them. The check also fails if the harness saw fewer shares than the signatures must have taken.

**It checks that parties wait for their peers.** A party may release a share only after the harness has delivered the confirmations that the protocol requires. The harness also lies to a restored or forked party, telling it that its stored nonces are unused.

**It searches for secrets.** It looks for every key and key share, and for some stored nonces, in all traffic, disks and logs. It cannot know the nonces that stay in memory, and it misses a file that comes and goes between two looks.

**It verifies every signature,** mostly after the load. Where an SDK was slow or had to try twice, the harness asks for that ID again at the end. The stored signature must be the one that the SDK returned.

Its disks are kinder than real ones in one way: a removal or rename that was not synced survives a power loss.
