# One operator's policy with many approvers stopped all seven parties for seconds, and again at each later change

**Found by** a model tester (limits).

After one operator named an approver for 40,000 groups, nothing was signed for 8.6 s.

Each party built a table of every client and group in a step, whenever any policy changed, and searched the approvers one by one for each group. A faster search would have left
a step that grows with what an operator sends. The gate has no table: it searches each policy's sorted lists by halves for each request, and taking up a peer's policy takes about 65 µs whatever it holds.

The cost is in judging a request: about 0.7 µs, and 2.7 µs when all seven policies disable 60,000 keys (`BenchmarkMaySign`, on a busy machine), beside 76 µs of curve work.

Test: `TestTakingUpAPeersPolicyCostsTheSameWhateverItHolds` in `internal/trust/policy`.

State: fixed
