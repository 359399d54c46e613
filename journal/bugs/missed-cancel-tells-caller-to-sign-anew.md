# After one seat missed a cancel, the ID never gets `cancelled`, and its sender is told to sign it under a new ID

**Found by** a model tester.

**Steps.** Cut party 7 off from the coordinator for half a second, and cancel an unsent ID. It is in doubt, and six seats have marked it. Heal. Once a lookup gives `not_found`, send the ID for 15 s, at both coordinators.

**Result.** 30 of 30 get `retry`, `in_doubt`, with nobody unheard: "ask again, or cancel it and sign the same message under a new ID". By reading, examples/go/worker.go then signs the cancelled message under a new ID, where it used to stop.

**Cause.** `Case.Rule` wants `marked == open`. Party 7's seat is vacant, and only another cancel would mark it.

**Test.** `missed-cancel-tells-caller-to-sign-anew.mjs`, for `test/open/run`.

State: open
