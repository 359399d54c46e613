# A standby must speak before calls move to it

**Stands.** The code is in `internal/caller`.

With callers at their sites, two of the 35 triples missed their bar in the simulator. A log of each late call's tries showed one cause. An SDK pings an idle standby as seldom as every three seconds, and believed its last news.

- **4, 5 and 6 lost.** The caller beside machine 7 saw its coordinator grow slower. The three dead ones still looked quick, so its new calls went to each in turn, for half a second.
- **5, 6 and 7 lost.** Calls moved to 5 before its pong was due, and then waited out its whole silence.

| Option | Late, with 4, 5 and 6 lost | With 5, 6 and 7 |
|---|---|---|
| No leeway for a pong while another link falters | 55 | 33 |
| **A sign of failure raises an alarm, and a link is `Unproven` until it has answered** | 14 | 16 |

The bar allows 28. A sign is a busy link that falls quiet, or a coordinator's word that parties have failed. Calls may still gamble on an unproven link if no other has answered, but leave it once its pong is 10 ms overdue. Waiting for a pong instead would cost a far caller about 25 ms whenever the gamble would have won.

Only a busy caller raises the alarm. Thousands of quiet ones would all ping at the worst moment.

The SDK also counts two round trips to a coordinator now, since the word that an answer was taken makes the second. Its waits for an answer still count one. Both rows above have that change.

Test: `TestCallsStayInTimeWhenAnyThreeMachinesLosePower` in `internal/testing/sim`.
