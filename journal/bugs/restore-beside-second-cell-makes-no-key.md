# With two cells, a routine restore stops the making of keys

**Found by** a model tester, on real processes.

One party is restored without `--keys`, beside sound notes. With one coordinator, keys then got `retry` at the first restore, and with two at the tenth. It is new in 0.9.0. It depends on which cell reports first, and one later run of the script held.

**Cause.** A note keeps one tally for each operator, from whichever cell reports first, and `predatesRestore` refuses a twin's.

**Fix.** A note keeps two tallies of keys for each operator: the lowest cell's, and the highest of the others'. A twin's alone will not do, since it may have copied the restored keys. Preferring the lowest cell only at a tie would fail whenever a twin has more.

**Test.** `TestKeysAreMadeAfterARestoreThoughTheSecondCellReportedFirst` in `test/e2e`.

State: fixed
