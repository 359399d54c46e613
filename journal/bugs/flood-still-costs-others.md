# A flood that fills the room still has a cost for other clients

**Found by** a model, while [keeping floods from others' signatures](flood-shortens-retention.md). Each case takes a room that is too small for the load and the retention. They showed in tests of the store, in `internal/party/results`.

Two cases lost signatures, and one closed other clients' stamps early. All ended when [nothing was deleted for room](../nothing-deleted-for-room.md) any more. `TestAFullDiskClosesNoStamp` in `internal/party/requests` shows the last.

**Details** of every client shared one file, which goes whole, so a flood deleted even those of a client that had signed twenty times. They are now parted as they are written. A client that has lately stored over 16 KiB is *busy*, and its details go to `*.busy.msg`. The store deletes from the kind that has most, so the others share at least a third of the room for details, whatever a flood does. A wrong guess about who is busy costs no more than every client had to lose before.

| Option | Verdict |
|---|---|
| Delete first the files whose census has no small client | It serves only a client that is idle through the flood. One call in each half minute puts it in every file. Reasoned. |
| Leave pages mixed, and keep those that have a quiet row | A quiet row keeps 24 of the flood's, which may have 2 KiB each. So pages are cut where the kinds meet. That takes a page's 60 bytes or so from the signatures' room each time, so only 1 MiB in each half minute counts as quiet. |
| Count each half minute afresh | A flood would be quiet at the start of each: 47 MB a day, of the 128 that are sure. So the counts are halved instead. |
| Rewrite a file without the flood's details | [Thinning](../debts-for-room.md) had four rounds of faults, and needs room when there is none. |

It costs a file for each part that has both kinds, and a map's lookup for each row. Release 0.8.0 finds no details for busy rows.

**What is left** loses no signature, and no rule can end all of it. Two clients send 15,000 a second each to the manual's 350 GB. Their signatures and details would take 1,280. A flood and its victim send the store the same rows. So it must either delete the victim's details, or refuse a load that the manual says will fit. Only the operators could tell it which client matters.

- A busy client's details go with the flood's, and so do anyone's messages over 2 KiB. A lookup by ID alone then gets `message_dropped` or `message_needed`, and a retry gets its signature.
- A flood keeps its room until its signatures expire, and leaves the others about 3% of it.

**Test.** `TestAFloodCostsNoQuietClientItsDetails` and `TestDetailsOfBothKindsAreServed`. `TestAFloodCostsNoOtherBusyClientItsDetails` is expected to fail.

State: open
