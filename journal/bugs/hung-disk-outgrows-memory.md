# While its disk hung, a party grew far past `memory`

**Found by** a model tester (storage).

A party with `memory = "128MiB"` took 256 MiB in 43 s, and was still ready.

**Cause.** Each backlog was bounded by a constant, about a million records.

**Fix.** The backlogs share what the heap has left beside the pool and the names: three quarters for results, and a quarter for the journal. The least `memory` stays as it was, so that no party which starts today is refused. Such a party gets a 32nd of its memory, from outside the heap's share.

Rule 30 brought the fault back for a while: each acknowledgement that waited for the disk kept its whole publication, and a party of 63 MiB took 126. It keeps only its reply.

**Cost.** By default a party that signs everything at 30,000 a second stands aside after about 23 s of a hang, where it took 30 s.

**Tests.** `TestTheBacklogKeepsToItsMemory`, `TestEitherBacklogStandsThePartyAsideWithinItsMemory`, `TestTheBacklogTakesOnlyWhatMemoryHasLeft`, `TestAnAcknowledgementThatWaitsKeepsNoPublication`.

State: fixed
