# Taproot jobs blocked the event loop for seconds

**Found by** a model tester.

800 gathered calls stalled an asyncio service for over 4 s.

**Cause.** A check on secp256k1 takes about 5 ms in Python, and a batch's calls all woke in one turn of the loop. TypeScript checked a whole reply in one turn too.

**Fix.** Both let the loop turn between two checks. Threads would not help Python, where the check holds the GIL.

**Cost.** None.

**Test.** `test_the_loop_turns_between_two_taproot_checks` in `packages/python`, and "the event loop turns between two Taproot checks" in `packages/typescript`.

State: fixed
