# A repeated `succession run` hands over a frozen key without its freeze

**Found by** a model tester.

**Steps.** Make a key, freeze it, and export. Every party goes back to before the key, and the coordinator has no note. Hand over. Restore the backup to an old party, and see from another's export that the old epoch has both again. Run `succession run` again.

**Result.** The run exits with 0, and the successor signs with the key. If there is no key to hand over, a second run carried no freeze at all (see `retire-check-passes-without-old-freeze`).

**Cause.** Only the old parties' first endorsement waits for `Carried`. Once `p.ended > 0`, `pass.work` (internal/keys/handover/courier.go) skips it, and `recount` (succession/receiver.go) needs no old party. `carryFreezes` runs beside the passes, from the second on and in a random direction, and the command exits under it.

**Test.** `repeated-handover-leaves-freeze-behind.mjs`, for `test/open/run`.

State: open
