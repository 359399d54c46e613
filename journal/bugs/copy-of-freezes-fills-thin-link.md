# A coordinator's copy of the freezes fills its thin link

**Found by** a model tester, in [an earlier fix](lost-freeze-only-raises-alarm.md).

With 99,000 paths frozen, a coordinator on a link of 5 Mbit/s is restarted. It says that it is ready, and then 599 of 600 requests get `retry`.

**Cause.** It sent its whole copy over each new link, and read each party's whole log again, on all seven links at once. A page with no answer in 2 s was sent again under a new ticket, so the first answer was ignored.

**Fix.** It first reads the names of a party's records, which are hashes of 16 bytes. It sends only the records in force that the party lacks, and asks only for those that it lacks itself. A cell's links take turns at 64 KiB a second, in pages that end with the record that passes 16 KiB. A repeated call keeps its ticket.

One digest of the whole table was the smaller rival. It would differ whenever the party had more than the copy.

**Cost.** A whole copy takes over a minute to make or to give back, and a new freeze is copied behind it. A courier hears no listings, so it may send a record to several parties. If the freezes outgrow the copy's 4 MiB, a new link reads the log again, at that pace. A record is never split, and may have 192 KiB.

On busy cores, the case signed 570 to 597 of 600 in four runs. The rest got `retry` in the first 10 s. A start with no freezes also takes in about 2 MB then, and had 21 late requests but no `retry`.

**Test.** `TestOnlyWhatOneSideLacksCrossesTheLinkAndSlowly` and `TestALateAnswerCounts` in internal/peers/reminder, and `TestACoordinatorIsGivenOnlyTheRecordsThatItNames` in internal/party/freezes. Two older tests of the reminder now talk to a model of a party, in place of fixed replies.

State: fixed
