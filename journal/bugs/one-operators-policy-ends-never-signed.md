# One operator's policy ends `never_signed`, `not_found` and `cancelled` for good, with all seven parties up

**Found by** a model tester.

**Steps.** One operator of seven runs `policy disable-key` (or `policy revoke-client`, HOW=deny). The other six go on signing. For 35 s, take IDs of the newest stamp that nobody has sent, and look up, cancel and then send each.

**Result.** Every one of those calls gets `retry`, `in_doubt`, "parties {7} have not been heard", though party 7 is up and answers each. Signing works. By reading, the same holds for a client that only four to six operators have listed, and such a client's begun jobs can only end as `withdrawn` or `outcome_unknown`, so it may never change a message.

**Cause.** `Book.find` (party/requests/questions.go) answers Denied or Disabled without looking at the seat, and marks nothing. `survey` (ballot/ruling.go) counts that party as `missing`. Stamps are shared by all clients, so it has a seat in every new one. The referee's `Owed` has no notion of a dissenting party.

**Test.** `one-operators-policy-ends-never-signed.mjs`, for `test/open/run`.

State: open
