# `policy await` confirmed a revocation while another epoch could still sign

**Found by** a model, going through every command that reports success.

**How it showed.** Between a handover and the retirement, a key that was disabled in one epoch alone passed `await` there, and still signed in the other.

**Cause.** The command asked one epoch's parties.

**Fix.** With a successor's manifest, it also checks each earlier epoch that is not retired. With an old one, it fails once the parties know of a successor. Before the handover the successor has no key, so it only reminds an operator who has signed for one. The cost is that `await` cannot succeed from the start of a handover until a coordinator has the successor's manifest, though it still prints the old epoch's count.

**Test.** `TestARevocationIsConfirmedOnlyInEveryEpochThatCanSign` in test/e2e.

State: fixed
