# On a thin uplink, four batches at once make both packages fill the link with repeats, and sign nothing

**Found by** a model tester.

**Steps.** Give a worker 5 Mbit/s, and three gateways. Call `signBatch` four times at once, with 1,000 jobs of 150 bytes each. That is 1.8 MB.

**Result.** 0 of 4,000 in TypeScript, and 0 in Python. Each sent 19 MB, and gave `Retry` after 30 s.

**Cause.** A call of 450 KB is hedged after 120 ms, while it is still being sent, and `usual` learns only from a success. Every try is given up after 2 s, whatever its size. The copies share the link, so none arrives in time (gateways.ts, _gateways.py).

**Test.** `packages-never-sign-over-a-thin-uplink.mjs`, for `test/open/run`.

State: open
