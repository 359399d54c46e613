# A cancel that raced many copies of its request said `outcome_unknown` for good

**Found by** a model tester (request IDs).

**How it showed.** One ID was sent 40 times to each of two coordinators, and cancelled 0 to 4 ms later. With no fault, 9 of 338 cancels said `outcome_unknown`, and went on saying so.

**Cause.** A seat holds a cancel until the spends that it has admitted have finished, but it holds only 32 questions about a name for one coordinator. The copies' questions took that room, so the cancel was answered at once. That stopped a member when others had released their shares, as in [an earlier bug](cancel-race-ends-in-doubt.md). A crowd of lookups or of cancels did the same.

With that mended, 4 of 622 were still in doubt. A copy whose question found no room was told at once that the name was held, and took it over in mid-signing. The cancel then came before it had signed afresh.

**Fix.** A seat with no room to hold a cancel, or a repeat's question, says that it has not looked, and lets those spends finish. No answer counts such a seat as stopped, and nothing is taken over for it. Doubt remains if a member's receipts are held up for longer than a hedge takes. On busy cores the tester's script then left none of 1,100 cancels in doubt, against 47 of 1,139 before.

**Cost.** Such a cancel takes another round of questions. Such a repeat tries a spend instead of a takeover, and burns nonces each time that it is refused.

**Tests.** `TestACancelInACrowdLetsItsRequestFinish`, `TestACrowdOfRepeatsTakesNothingOverEarly` and `TestNoCancelThatRacesCopiesOfItsRequestEndsInDoubt` in `internal/testing/sim`.

State: fixed
