# A batch by label that was larger than the rate limit was never signed

**Found by** a model tester.

With `rate_limit = 500`, a batch of 600 jobs that named their keys by label got `retry` at each of 15 tries.

**Cause.** The gateway charged the batch, and then charged its own search for the labels, which the batch's debt refused. A freeze by label was charged three times.

**Fix.** A call is charged once, where it comes in. What the gateway asks on its behalf is not.

**Cost.** None.

**Test.** `TestACallIsChargedOnceHoweverItNamesItsKeys`. `TestEveryMethodIsAdmittedAndCharged` walks the API's methods, so a new one cannot skip either step.

State: fixed
