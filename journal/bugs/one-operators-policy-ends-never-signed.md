# One operator's policy ended `never_signed`, `not_found` and `cancelled` for good, with all seven parties up

**Found by** a model tester.

**How it showed.** One operator of seven disabled a key or revoked a client. The other six went on signing, but every lookup or cancel of an unsent ID was in doubt, with that party unheard. So was every closed ID.

**Cause.** These answers take [every seat's word](lying-signer-denies-signature.md), and a party that refused a request neither looked at its seat nor marked it.

**Fix.** Once four parties allow a call and only such parties' word is missing, the coordinator presses them. Each then says whether it has nothing of the ID, and still shows no share or result. It cannot check a cancel's tag, and a stranger must cancel nothing, so it takes the mark [from four other seats](missed-cancel-tells-caller-to-sign-anew.md).

**Cost.** Those calls take two or three rounds of questions while an operator dissents. A dishonest coordinator can learn, with no client's tag, whether an ID that it knows was signed or cancelled.

**Test.** `TestOperatorsThatRefuseAClientEndNoFinalAnswer` and `TestAPartyThatRefusesAClientNeitherShowsNorDeniesItsSignature` in `internal/testing/sim`.

State: fixed
