# With two cells, a routine restore stops the making of keys

**Found by** a model tester, on real processes.

One party is restored without `--keys`, beside sound notes. With one coordinator, keys then got `retry` at the first restore, and with two at the tenth. It is new in 0.9.0. It depends on which cell reports first, and one later run of the script held.

**Cause.** A note keeps one tally for each operator, from whichever cell reports first, and `predatesRestore` refuses a twin's.

**Left to try.** Keep the lowest cell's tally too. A twin's alone will not do, since it may have copied the restored keys.

**Test.** `test/open/testdata/campaign/restore-beside-second-cell-makes-no-key.mjs`.

State: open
