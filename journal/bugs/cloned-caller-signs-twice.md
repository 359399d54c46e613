# A caller whose memory is cloned in mid-call can get two signatures

**Found by** reading the rule on numbered tries.

**How it shows.** Both copies have one call ID. One takes the answer to the first try. The other, which has heard nothing, sends the second try and takes that. If each signature reaches two parties before the other does, both are given. They are of the same message.

**Cause.** A later try says that the caller took nothing earlier, and only the caller's memory can know that.

**Options.** None was built. Fresh random bytes for each try do not help, since the second copy's try is just what an uncloned caller sends when an answer is lost. Without tries, a call whose coordinator dies together with a signer ends in `outcome_unknown`. A fix would give a signature only once four seats have taken it for the latest try, which moves every call's second trip from the nearest two parties to the fourth.

**Test**, expected to fail: `TestACallerThatIsClonedInMidCallGetsOneSignature` in `internal/testing/sim`.

State: open
