# Repeats of large requests can crowd the link to a signature's only holder

**Found by** a model tester (the core), by reading. The simulator then showed it.

**How it shows.** Only one party has a signature, and its request of 64 KiB is repeated 500 times. The coordinator sent that party 14 MiB in 10 ms, where lookups keep to 2 MiB. With every copy lost on its way, it sent 204 MiB in 1.5 s. No answer was wrong. Other calls over a thin link are likely to be late, which was not measured.

**Cause.** The question that has a holder [pass on copies](bug-sole-copy-is-given.md) carries the whole message, in each round. It is charged as one small question.

**Why it is open.** There was no time to try a fix. It would count these questions against the room that lookups of large messages have.

**Test**, expected to fail: `TestRepeatsOfASoleCopySendNoMoreAtOnceThanLookupsFetch` in `internal/testing/sim`.

State: open
