# During a succession, a slow read of a key gave a signed ID `outcome_unknown`

**Found by** a model tester, on real processes.

**How it showed.** The old parties had their keys in the index, and reads of it took 300 ms. Repeats of signed IDs were told that the epoch lacks the key, and to sign under a new ID. A caller that obeyed got a second signature.

**Cause.** A read is given up after 200 ms, and then gave nil and a flag. The checker dropped the flag, and called any key that was not in RAM outlived.

**Fix.** A read gives a `store.Loaded` for each key, whose zero value is "unread", and which says "absent" only after a look. The checker no longer reasons about absence. `Holder.Missing` gives both final verdicts, and only for a key that the store has shown it lacks. Every other question about keys goes through `store.View`, which a failed read does not yield.

**Cost.** None measured. A key that only the successor has takes one read at the old parties before it is disowned.

**Test.** `TestAnOldEpochDisownsNoKeyThatItHasYetToRead` in `internal/keys`.

State: fixed
