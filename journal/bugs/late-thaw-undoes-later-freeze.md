# A thaw that had timed out arrived late, and undid a later freeze

**Found by** a model tester.

**How it showed.** A thaw timed out at one gateway and was repeated at another. The key was then frozen. When the network healed, TCP delivered the first thaw, and the key signed, in 4 of 4 rounds.

**Cause.** A gateway took a bearer's marks from the state when the call arrived. The SDK made the same mistake: it read the marks anew for each try.

**Fix.** A thaw without marks is `invalid`, and a freeze returns its marks. The SDK and the command read them once, before their first try. A thaw that a later freeze has overtaken gets `id_conflict`, where it would have got `retry` for ever. No party acknowledges a thaw while a target is frozen.

**The reverse.** A freeze that brings marks is refused once a later freeze has been thawed. One without marks cannot be told from a new one, and is obeyed. Demanding marks was turned down: every program written for 0.6.0 would find out, in an emergency, that it can no longer freeze. A freeze that never succeeded may also still spread after a thaw. Both leave a key frozen, and never let one sign.

**Also.** `/v1/frozen` and the SDK's `Frozen` said false of a frozen key's path, which cannot sign. They now say true.

**Cost.** Programs that thaw over HTTP or gRPC must send marks. Asking about paths with a token takes a second round trip to the parties. The SDK's thaw reads all its targets before it changes any.

**Test.** `TestALateThawOrFreezeUndoesNoLaterChange` in `test/e2e`, `TestAThawThatTriesAgainEndsNoLaterFreeze` in `client`, and `TestAThawThatALaterFreezeOvertookIsRefusedForGood` in `internal/party/freezes`. A thaw may now name thawed targets beside frozen ones, since it is repeated unchanged, so `TestOnlyTheNextChangeIsCertified` no longer expects that to be refused.

State: fixed
