# A gateway that starts before its note's volume never reads the note: it overwrites it, or stops all jobs

**Found by** a model tester.

**Steps.** Restore the file of jobs, or crash and restart PostgreSQL. Start the gateway while the directory of `jobs.note` is absent. Bring that back 2 s later.

**Result.** File: `retry`, "cannot note", until the volume is there. Then the sound note is overwritten, the signed job gets another signature, and the `never_signed` one gets a signature. PostgreSQL: "this one has no note of it" for all of 20 s.

**Cause.** `witness.load` (store/witness.go) takes ErrNotExist for "has seen nothing" once and for all, even if the directory is missing. `keep` then renames over whatever has appeared.

**Test.** `late-note-is-overwritten-unread.mjs`, for `test/open/run`.

State: open
