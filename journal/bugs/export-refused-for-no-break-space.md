# One label with a no-break space stopped a whole export

**Found by** a model tester. `draft` and `show` gave two IDs, and `deal` then said that the order misnamed the key.

**Cause.** Reading a file turns no-break spaces into spaces, since mail programs put them in. An order's labels may have real ones.

**Fix.** Every file is written with that character as an escape.

**Cost.** None.

**Test.** `FuzzAValueIsReadAsItWasWritten` in `internal/base/textfile`.

State: fixed
