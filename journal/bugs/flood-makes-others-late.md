# The start of a flood made some calls of other clients late

**Found by** the workloads `bursts` and `greedy-client`, where a client that kept to its share had 98.3% in time.

**Cause.** In the simulator, all of that client's late calls came in the flood's first 300 ms. A resting window has room for the whole peak, so the flood fills the parties' queues at once. The window then shrinks below what is in flight, and nothing left the door until that had drained. Clients took turns, but there were no turns to take.

**The first fix.** A client no longer waits for room while it holds at most half an even share, both of the window and of all calls under way. Its calls leave on the next beat.

| The other client's calls | Before | After |
|---|---|---|
| Simulated, at twice the capacity: late in the first second, four seeds | 0.7 to 2.1% | 0.3 to 0.9% |
| At four times: late or refused | 2.3 to 7.1%, with 166 refused on one seed | 0.3 to 1.4%, none refused |
| `bursts`, 23 s: in time during the banks' burst | 97.50% | 99.40% |
| `greedy-client`, 14 s: in time at the flooded coordinator | 98.90% | 99.77% |

The last two rows are one run each of 42124be8 and 91b7ec18, in turns on 32 cores, with 6,000 keys. In the simulator the flood itself got up to 4% fewer signatures in its first second.

**The second.** Those calls still waited behind the flood's first batches at the parties. While several clients have calls under way, a third of a resting window is now left empty until batches have shown that the parties can bear it. At four times the capacity, up to 1.1% of the other client's calls were late before, and now none was on eight seeds.

**The third.** The first batches of a flood still left at once, before any rate showed a leap. On two seeds of eight, some of the other client's calls took over 250 ms. A leap is now paced as soon as the door shows it, and beside another client it does not raise [the limit](../one-limit.md). The slowest call of four seeds takes 180 ms.

**Cost.** With several clients, a leap has two thirds of the limit for up to a second, and the rest waits at the door. A flood still reaches a client that calls only other coordinators, and parties that are much slower than the peak needs still queue the first window.

**Tests.** `TestOnlyModestClientsPassAFullDoor` in `internal/coordinator/call`, and `TestAFloodMakesNoCallOfAnotherClientLate` in `internal/testing/sim`.

State: fixed
