# Many floods at once cost earlier clients their signatures

**Found by** a model tester, on real processes.

Three clients filled 84% of 1 MiB, and went on signing twice a second between them. Eight others then asked for 24 signatures a second each. Of the three's 7,803 IDs, 1,040 then got `outcome_unknown`. At 89%, with parties being killed, 1,936 of 8,334 did. One such flood cost them none.

**Cause.** A client within its share is never refused, and [the largest makes room for it](../paying-for-room.md#the-rule). A tenth of the room is kept for such clients, but each is sure of a thirty-second, so eight take a quarter. The manual gives that rule, but the aim was that no client's signature goes for another's.

**To try.** Divide the reserve among the clients that came after the room was nearly full. To refuse them all would let one tenant shut everyone out for a day.

**Test.** `TestManySlowFloodsCostThoseWhoCameBeforeNoSignature` in `internal/party/results`.

State: open
