# With distant parties, a freeze whose repeats moved between gateways might never succeed

**Found by** a model tester.

With four parties 340 ms from three gateways behind the balancer, one caller of eight got `retry` for 40 s, and most took 7 to 11 s.

**Cause.** Each gateway's fresh try stored a higher mark than the others had ready for their repeats.

**Fix.** [A repeat's mark outranks those tries](late-freezes-repeat-loses-to-earlier-try.md), so the first to reach a gateway that has one ready succeeds. All eight then took 2.3 to 4 s, and 4.5 to 6 s at 650 ms.

**Cost.** As on that page. A repeat must still come back to some gateway within ten seconds.

**Test.** `TestARepeatOutranksTriesAtOtherGatewaysAndNoneOutlivesTheThaw` in `internal/node/apiserver`.

**Since replaced.** A call about freezes now [waits for its answer](../waiting-for-freezes.md), and that test went with the repeat. `TestWithSlowPartiesTheFirstTryOfACallAboutFreezesSucceeds` takes its place.

State: fixed
