# A withdrawn import that is allowed again takes its client past its cap

**Found by** a model tester.

**Steps.** Two cells. The client has 3 keys and may have 13. An import of 10 gets `retry` just after the second cell is paused. All withdraw it, and the cell resumes. The client makes 10 other keys. All allow the import again.

**Result.** 23 keys are listed within 4 s of the policy change, before anybody has run the import. The dry run and the import then exit with 0.

**Cause.** `unlabelledFor` (keys/create/limit.go) gives back the room of a dormant run. `reviewImports` (keys/catchup/imports.go) wakes the run once the policy allows it, and it is confirmed with no look at a cap.

**Test.** `reallowed-import-passes-cap.mjs`, for `test/open/run`.

State: open
