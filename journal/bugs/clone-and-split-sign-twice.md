# A memory clone on each side of a split gives one request ID two signatures

**Found by** the harness's `memory-clones` workload, and by reading the threat model against the promise on retries.

**How it shows.** Party 1's live memory is cloned, and the network is split into {1a,2,3,4} and {1b,5,6,7}. Each side has a coordinator, and is sent the same request. Each returns a valid signature, and they differ. No nonce is reused.

**Why it has no fix.** Both copies hold the stamp's seat, with the same keys, so nothing that 1a can say differs from what party 1 would. Side {1a,2,3,4} thus hears just what it would if 5, 6 and 7 had lost power, and in that case it must sign. The same goes for the other side. Their signatures could be equal only if the nonce followed from the request alone. With different signers and a dishonest coordinator, that is the nonce reuse which this system exists to prevent. Asking five parties would close it, and would give up signing with any four.

**Modelled.** One design lets the coordinator that opened a stamp sign with any four seats, and asks five of any other. A small model tries every way in which the seats can side with two coordinators.

| Run | That design |
|---|---|
| One clone, and any split | One signature |
| Parties 1 and 2 are cloned, and the sides are {1a,2a,6,7} with the opener and {1b,2b,3,4,5} | Two signatures |
| The opener and parties 1 to 3 lose power. A caller takes its stored ID to another coordinator, which reaches 4 to 7. | **Refused,** until a fifth seat is back, which after a power cut none ever is |

New IDs would still be signed. But four parties that are up would refuse every ID of the dead coordinator, and every ID that a balancer sends elsewhere, so it was not built. No other pair of counts does better.

**What counts as a split.** A [canvass](clone-race-signs-twice.md) must end, or one silent or lying party could stop the other six. So these can give a second signature too, with a party cloned.

- The other side's parties are over 120 ms away, or answer that late.
- The other side's signature is not published within a few hundred milliseconds, as when its coordinator is paused, or when both coordinators die and each lane rebuilds its own.
- The two calls bring different messages that the client approved under one ID. Three parties that show the other are just what three liars would be.

A fork from a disk is not such a clone. It is a new incarnation, and has no seat in the stamp.

**Tests.** In `internal/testing/sim`, `TestEitherSideOfASplitMustSignAlone` shows the duty of each side, and `TestACloneOnEachSideOfASplitGivesOneSignature` is expected to fail. The model is `TestNoCountOfSeatsOutvotesACloneAndLetsAnyFourSign` and `TestFiveSeatsForOtherCoordinatorsOutvoteOneCloneAndStopFourParties` in `internal/coordinator/ballot`.

State: no fix
