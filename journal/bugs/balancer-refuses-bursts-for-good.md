# After one slow call, the shipped HAProxy refused most of every burst for good

**Found by** a model tester, who sent 300 calls every 3 s, and then one upload that took 2.5 s. From then on 200 of each burst got "the balancer is behind".

**Cause.** Three things, all in [the guard against starvation](starved-balancer-never-recovers.md):

- Each refusal renewed the state that caused it. Between bursts the rate of answers falls to zero, so every burst had room for only 100.
- The state was a rate over 10 s, which HAProxy lets fade for up to twice that.
- `option http-buffer-request` waits for only one buffer, so the time of a larger call included its caller's upload.

The test for this showed a fourth: `http-response` rules do not see HAProxy's own answers, so a call that it gave up after 4 s did not count as late.

**Fix.** A variable holds when a call was last late, and only that starts or prolongs the 10 s. A body of over 8 KiB is not timed. A table entry that expires was the other option, but any call that tracks it keeps it alive.

**Does a starved balancer still cope?** Refusals had been made to renew the state so that it would hold under lasting overload. We let one thread of HAProxy run for part of every 50 ms, stopped it once for 1.2 s, and sent 700 calls a second from 2,000 connections to a stand-in gateway. The machine was so busy that no run caught up. These are the shares signed within 250 ms in the last 20 s of 50:

| HAProxy runs for | No guard | The old guard | The new guard |
|---|---|---|---|
| 13 ms in 50 | 0% | 12% | 28% |
| 20 ms in 50 | 0% | 35%, 31% | 39%, 42% |

**Tests.** `TestTheBalancersRefusalsDoNotProlongThemselves` and `TestASlowUploadDoesNotPutTheBalancerBehind` in `test/interop`.

State: fixed
