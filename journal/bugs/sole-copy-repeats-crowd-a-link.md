# Repeats of large requests could crowd the link to a signature's only holder

**Found by** a model tester (the core), by reading. The simulator then showed it.

**How it shows.** Only one party has a signature, and its request of 64 KiB is repeated 500 times. The coordinator sent that party 14 MiB in 10 ms, where lookups keep to 2 MiB. With every copy lost on its way, it sent 204 MiB in 1.5 s. No answer was wrong. Other calls over a thin link are likely to be late, which was not measured.

**Cause.** The question that has a holder [pass on copies](sole-copy-is-given.md) carries the whole message, in each round. It is charged as one small question.

**Fix.** The question no longer carries the message. The holder needed it only to verify what it passed on, and [copies](../copying-signatures.md) are now verified when they are used.

**Test:** `TestRepeatsOfASoleCopySendNoMoreAtOnceThanLookupsFetch` in `internal/testing/sim`.

State: fixed
