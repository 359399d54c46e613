# A coordinator ran as the same user as a party on its host

**Found by** running the units under systemd.

**How it showed.** Only the unit's hidden paths kept the coordinator from the party's secret. Those are hidden when it starts, so a party that was installed later was open to it until it restarted.

**Cause.** Both units named the user `oncesig`, so that an existing host's files would need no new owner.

**Fix.** The coordinator's unit names `oncesig-coordinator`. The changelog gives the step for existing hosts.

**Tests.** `TestACoordinatorSharesNoUserWithAParty` in `test/manual`. `test/systemd/checks.sh` now looks through the new user's eyes, but it needs a virtual machine and has not been run since.

State: fixed
