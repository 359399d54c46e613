# The TypeScript client's hedges swamped it: a burst of jobs ended in `Retry`

**Found by** a model tester.

Of 8,000 jobs sent at once, 2 or 3 were signed.

**Cause.** Nothing bounded the tries under way. Node fell over 2 s behind, so every try ran out of time and was sent again.

**Fix.** At most 64 tries begin at a gateway in 40 ms, or in one turn of a busy event loop, unless they are answered sooner. The wait before a hedge begins when a try is sent. The same burst is signed in 10 s on three cores. Python needed no change: 4,000 threads signed all 8,000 in 17 s.

**Cost.** The package depends on `p-limit`. One client begins at most 1,600 single jobs a second at a slow gateway; `signBatch` has no such bound.

**Test.** "a burst begins a few tries at a time, and slow answers hold up no other" in `packages/typescript`.

State: fixed
