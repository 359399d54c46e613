# A coordinator that starts before the volume of its `keys_note` overwrites the note unread, and a label gets a second key

**Found by** a model tester.

**Steps.** Keep `keys_note` on a volume (the script uses a link for the mount). Snapshot the parties, make `alice`, stop everything, and put the snapshots back. Start the coordinator while the note's directory is missing, and bring that back two seconds later. Create `alice`.

**Result.** Her first key gets `unknown_key` meanwhile, and the label then gets another key.

**Cause.** `seen.Load` (internal/coordinator/seen/note.go) takes a missing directory for no note, once and for all. `Keep` replaces the file without reading it.

**Test.** `late-keys-note-is-overwritten-unread.mjs`, for `test/open/run`.

State: open
