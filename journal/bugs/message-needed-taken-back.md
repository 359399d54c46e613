# `message_needed` is taken back when a late publication reaches open seats

**Found by** a recorder of clients' calls under faults. For 5 of 12,510 answers of `message_needed`, a later lookup by ID alone got the signature, though nobody had brought the message.

**Cause.** The ruling counted as possible holders only the unheard parties and the members that keep a share. But any open seat takes a result, however late it comes. If two signers restart, and the publication to the three other parties is delayed, two holders become five.

**That was not what the recorder saw,** at least in the two cases of a second run that were traced. In both, a host was showing the coordinator forks of two parties, made from older disks, and hiding the originals. No reply tells that from a restore, so the threat model now lists it beside `outcome_unknown`.

**Fix.** Every open seat counts as a possible holder, also one that shows only a copy, as long as some party has or could get the message. The lookup is then in doubt until the stamp closes. That covers most hidden forks too, since the parties that did not sign still have their seats. In one run each, the recorder saw 2 of 758 taken back before the fix, and none of 695 after it.

**Tests:** `TestALookupByIDWaitsForOpenSeatsThatMayYetGetTheResult` in `internal/testing/sim`, and `TestEveryFinalAnswerIsTrue` in `internal/coordinator/ballot`.

State: fixed
