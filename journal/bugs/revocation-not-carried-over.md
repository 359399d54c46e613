# A revocation in the old epoch, after the new policies were made, was not carried over

**Found by** a model's reading of the succession guide.

**How it showed.** The new policies are copied in step 4, and the keys follow in step 5. A client that was revoked between the two, in the old epoch alone, could sign again in the successor, though `policy await` had confirmed it.

**Cause.** Nothing compared the two sets of policies after step 4.

**Fix.** A successor signs only once four old parties have endorsed its estate. They now do so only after each new party's policy has been shown to them, and allows nothing that four of their policies forbid. A confirmed revocation is at four old parties or more, so one of the endorsers has it. One that comes after a party has heard of the successor is not confirmed by `policy await` without the successor's word.

| Option | Verdict |
|---|---|
| New parties obey the old policies too | They would obey admin keys that the succession may be held to get rid of. |
| `succession run` compares them | Any coordinator can carry a handover, and none is trusted. |
| Old parties refuse to deal | A second handover, for a late key, would stop at any client that the successor has added. |
| **Old parties refuse to end it** | Kept. |

**The cost.** A client that only the successor lists must be added after the handover, since it looks like one that was revoked. The courier chooses which signed version of a new policy to show. A dishonest one could show an earlier, stricter one, if that operator has since loosened it.

**Test.** `TestAHandoverDoesNotEndWhileTheSuccessorLacksARevocation` in `internal/keys`, and `TestASuccessorsPolicyMustUpholdEachKindOfRevocation` in `internal/trust/policy`.

State: fixed
