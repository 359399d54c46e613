# A restart of the party with the lowest cap lets a client have twice as many keys

**Found by** a model tester.

**Steps.** Operator 1 alone caps a client at 103 keys; it has 3. A call for 100 gets `retry`, since party 1's `keys/` volume is full. Free the volume and restart party 1. At once, ask for 100 other labels.

**Result.** The second call got its keys. The parties then finished the first run unasked, and 203 keys were listed.

**Cause.** `withinLimit` (internal/keys/create/limit.go) runs only at Deal, and counts only this party's sessions and locks. The restart loses those of the first run, which the six others have stored. `adopt` and `lock` (commit.go) take that run later with no check. By reading, any crash or lost link between Check and Store does the same, if the next call comes within `FinishAfter` (5 s).

**Test.** `crash-lets-client-pass-cap.mjs`, for `test/open/run`.

State: open
