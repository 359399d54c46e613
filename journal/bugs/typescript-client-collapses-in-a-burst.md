# The TypeScript client's hedges swamped it: a burst of jobs ended in `Retry`

**Found by** a model tester.

Of 8,000 jobs sent at once, 2 or 3 were signed.

**Cause.** Nothing bounded the tries under way. Node fell over 2 s behind, so every try ran out of time and was sent again.

**Fix.** A gateway has at most 256 tries at once, and the wait before a hedge begins when a try is sent. The same burst is signed in 10 s on three cores. Python needed no change: 4,000 threads signed all 8,000 in 17 s.

**Cost.** The package depends on `p-limit`. At 100 ms a call, one client signs at most about 2,500 single jobs a second at a gateway; `signBatch` has no such bound.

**Test.** "a burst of calls has a bounded number of tries at a gateway" in `packages/typescript`.

State: fixed
