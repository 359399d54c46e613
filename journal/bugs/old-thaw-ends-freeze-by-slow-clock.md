# After a restore, an old thaw ends a later freeze by a slow clock

**Found by** the model that fixed [an earlier bug](restore-thaws-later-freeze.md).

A key is frozen and thawed after a backup, which is then restored. The key is frozen again, by a clock that reads earlier than the first freeze's did. An old disk or a later backup brings the thaw back, and that ends the new freeze.

**Cause.** The highest mark wins. The restored parties have forgotten the old mark, so only the clock can put the new one above it.

**Narrowed.** Coordinators now [give lost records back](lost-freeze-only-raises-alarm.md), thaws too, so the new mark is above the old by any clock. `TestARestoreForgetsNoMarkOfAThawedFreeze` in test/e2e shows that the mark returns. The bug remains if no running coordinator has kept the thaw.

**Narrowed again.** A gateway makes marks by the median of its own clock and four parties', so its own may be slow or fast (`TestAGatewaysMarksGoByTheMedianClock`). What is left is a client with its own secret and a wrong clock, or most of those five clocks.

Such a client cannot take its coordinator's word for the time: a liar would put a mark in the future, and keep its thaw for after a restore. The parties could refuse a mark that is 30 s off, but a key whose hosts' clocks differ could then not be frozen at all, and a freeze's repeats would expire.

**Narrowed a third time.** The parties now sign their clocks on the client's challenge, and the client moves its own time as far as four of them agree that it is wrong, either way (`TestAnOwnersMarksGoByItsOwnClockUnlessFourPartiesSignThatItIsWrong`). Three liars and a coordinator can only leave it where it was. That costs each party a signature, and the client four checks, for each batch. No one wrong clock now shows the bug. It takes the client's and that of one of the first four hosts to answer, or most of a gateway's five. The median would stand one wrong host, but would let three parties put a mark in the future.

**Tried.** [A thaw ends only the freeze that it names](old-thaw-ends-freeze-by-slow-clock.patch). That mends this case, but the table then depends on the order of the records, so parties differ for good, and `TestNoPartyThatMaySignLacksAChange` fails.

No other rule for merging these records can do it, even if each freeze names its predecessor. Here they are two first freezes, and a thaw of the higher. [A stranded try and its thawed repeat](repeated-freeze-returns-after-thaw.md) leave just the same three, and must end thawed. Only whether the lower freeze succeeded tells them apart, and no record says that.

**Weighed.** A second record that says that a freeze succeeded, together with predecessors, would mend it. But [that keeps every mark for ever](../identity-of-freezes.md#an-old-thaw), which rule 33 forbids.

**Test.** `TestAFreezeByASlowClockOutlastsAThawFromBeforeARestore` in internal/trust/freeze.

State: open
