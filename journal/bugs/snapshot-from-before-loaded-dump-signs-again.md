# A `sqlstore` that goes back to before it took a dump signs jobs again

**Found by** a model tester, on real processes. It came with [the fix for a moved table](moved-sqlstore-leaves-old-copy-signing.md), which is kept, since any move set that bug off.

A table is made, and its server's snapshot taken. Another table's dump is loaded, and jobs are signed. The snapshot is then restored in place, and one of those jobs gets a second signature.

**Cause.** The table takes the dump's identity. Its snapshot asks the parties under its own, and they have no mark of that.

**Tried.** A table that had ended jobs of its own is now refused after such a load, so this is left only for one that had ended none. Refusing that too would refuse every move into a table that `Schema` has made, and either identity that the owner kept would leave one copy unwatched.

**Left to try.** Mark and poll under each identity that the table has had. That doubles every round of such a table, for good.

**Test**, expected to fail: `TestASnapshotFromBeforeADumpWasLoadedIsRefused` in `test/interop`.

State: open
