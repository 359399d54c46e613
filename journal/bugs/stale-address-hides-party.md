# If a name's first address accepted connections but was not the party, the others were never tried

**Found by** the network.

Every dial began with the first address. After a failed dial, the next begins one further on.

Test: `TestAnAddressThatIsNotThePartyHidesNoOther` in `internal/host/transport`.

State: fixed
