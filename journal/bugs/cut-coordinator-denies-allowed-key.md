# A coordinator that had lost two links said `denied` for a key that signs

**Found by** a model tester (the core).

Three operators had disabled a key, which the other four still signed with. A coordinator that could not reach two of those four denied every call, and the SDK tried no other.

**Cause.** Most of the parties that are up make a denial, and the coordinator counted only those that it reached itself.

**Fix.** A party also counts as up if another one hears from it. The answer is then `retry`.

**Cost.** A broken party can turn such a denial by fewer than four into `retry`.

**Test.** `TestACoordinatorThatIsCutOffFromPartiesDeniesNothingThatTheyMayAllow` in `internal/testing/sim`.

State: fixed
