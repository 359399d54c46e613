# A hand-over gives a `never_signed` ID a signature that was made under another ID

**Found by** a model tester (the interfaces).

**How it shows.** One client cancels an ID and gets `never_signed`. A client that shares the key then hands over, under that ID, a signature of the same message from another ID. The next cancel says `signed`. Nothing new is signed. No SDK does this. If it races the ID's own signing, the ID can get [both signatures](hand-over-race-gives-two-signatures.md).

**Cause.** A signature does not name its ID, and a seat that did not sign cannot tell a hand-over from a coordinator's own publication.

| Option | Verdict |
|---|---|
| A cancelled seat that keeps no share takes no result | Tried, and undone. It stops this case, unless a seat missed the cancel. But a real signature that a cancel raced then has four copies in place of seven, so its lookup by ID fails once a signer is down. `TestASignatureThatACancelRacedIsStoredByEveryParty` shows that. |
| The coordinator first asks whether a seat keeps a share | Not built. It adds a round trip to every call that a failover has already delayed. The question also needs an approval and an enabled key, and storing must not. |
| A publication says that it is a hand-over, and only seats that keep a share take it | Kept. A seat takes it only beside a share with the same R. When the first has synced it, the coordinator publishes it to the rest as usual. |

**Cost.** If only one member is in reach, the second copy takes a further round trip. If all four members have restarted, the hand-over is in doubt, though other seats are open. Nobody has been given that signature.

**Mended beside it.** Such a hand-over for an ID that was signed got `outcome_unknown`, with advice to sign under a new ID. It now gets `invalid`. `TestAHandOverOfASecondSignatureIsNotSentOnToANewID` shows that.

**Tests.** `TestNoHandOverGivesAnIDAnothersSignature` and `TestAHandOverReachesEverySeatThroughOneMember` in `internal/testing/sim`.

State: fixed
