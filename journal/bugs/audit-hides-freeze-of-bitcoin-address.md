# `audit find --events` said that a frozen Bitcoin address was never frozen

**Found by** a model tester, on real processes.

An output is frozen at the path without `tr`, which no search for the output matched.

**Cause.** The search knew only the root and the exact child.

**Fix.** With a key and a path it takes every key above, from `Binding.Above`, as signers do. With an address it also tries each event's `tr` output, and says that it cannot know what lies further above.

**Cost.** None.

**Test.** `TestStoppingABitcoinKeyStopsAllBeneathIt` in `test/e2e`.

State: fixed
