# If its gateway slows while its queue is full, the TypeScript client returns no signature again

**Found by** a model tester.

**Steps.** One client with a timeout of 3 s starts 2,500 jobs a second, of which it can send about 1,000. After 15 s, replies take 0.6 s where they took 50 ms.

**Result.** 6726, 4780, 1987, 0, 0, 0, 0 in each 5 s. The gateway took 33,964 calls.

**Cause.** `tooLate` (packages/typescript/src/gateways.ts) lets a try go with twice `#usual` left, and under overload every try goes with just that. Only a success updates `#usual`. Once replies take over twice as long, each try is aborted at its call's timeout, so the estimate never moves.

**Test.** `typescript-queue-starves-after-slowdown.mjs`, for `test/open/run`.

State: open
