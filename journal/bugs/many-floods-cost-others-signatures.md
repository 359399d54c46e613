# Many floods at once cost earlier clients their signatures

**Found by** a model tester, on real processes.

Three clients filled 84% of 1 MiB, and went on signing twice a second between them. Eight others then asked for 24 signatures a second each. Of the three's 7,803 IDs, 1,040 then got `outcome_unknown`. At 89%, with parties being killed, 1,936 of 8,334 did. One such flood cost them none.

**Cause.** A client within its share was never refused, and [the largest made room for it](../paying-for-room.md#the-rule). A tenth of the room was kept for such clients, but each was sure of a thirty-second, so eight took a quarter.

**Fix.** [A signature goes early only to pay its own client's debt](../debts-for-room.md), and shares come out of what is free. On real processes, three clients with 85% then kept all 7,753.

**Test.** `TestManySlowFloodsCostThoseWhoCameBeforeNoSignature` and `TestNoSignatureGoesForAnothersWhateverTheClientsAndRates` in `internal/party/results`.

State: fixed
