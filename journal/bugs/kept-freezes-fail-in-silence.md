# A coordinator's file of freezes is overwritten if it cannot be read, and a failed write is only logged

**Found by** a model, by reading.

**Cause.** Any failure to read a file beside the note was taken for damage, so the next write replaced it. A failed write did not count as the note's.

**Fix.** A file that cannot be opened or read is left alone, and tried again every second. That and a failed write make the note fail, which `status` and `doctor` name. A file whose checksum is wrong is still replaced, with a warning. Freezes and signing wait for neither.

**Cost.** That coordinator makes no key until the file is mended or deleted.

**Test.** `TestFreezesThatCannotBeReadAreNotOverwrittenAndTheNoteFails` in `internal/coordinator/seen`.

State: fixed
