# Can one party block an ID by reporting a false result?

**Found by** reading, as a lead.

In the simulator it cannot, while four honest seats are in reach. The coordinator verifies the result, sets it aside, and signs on the other seats. A cancel still gives `never_signed`, and a lookup with key and message `not_found`.

A lookup by ID alone gets `message_needed`, since one report cannot be checked without the message. Other lies can turn an unsigned ID's lookup into `retry`, and its cancel into doubt or `id_conflict`. None of those that we tried kept it from being signed. The [threat model](../../docs/guarantees.md#what-is-not) lists them.

**Test.** `TestAFalseResultBlocksNoID` in `internal/testing/sim`. The other lies were tried by hand, and have no test.

State: no bug
