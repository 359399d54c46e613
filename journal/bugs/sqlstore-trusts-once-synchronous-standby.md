# `sqlstore` takes a promoted standby that was once synchronous, and signs the lost jobs again

**Found by** a model tester.

**Steps.** Run PostgreSQL with a synchronous standby. Stop the standby, and empty `synchronous_standby_names` so that commits go on, which is the usual response. Sign one job with `SignJob`, and cancel another. Kill the primary. Start the standby, and promote it. Sign both jobs.

**Result.** The first got another signature, and the `never_signed` one got a signature.

**Cause.** `durable.Mark` leaves the timeline out while the setting is not empty. The primary rewrites the mark once it is emptied, but that commit is among those that the standby lacks. Its old mark passes as `replicated`, on any timeline. By reading, a gateway has the same hole in that row, and only its note saves it.

**Test.** `sqlstore-trusts-once-synchronous-standby.mjs`, for `test/open/run`.

State: open
