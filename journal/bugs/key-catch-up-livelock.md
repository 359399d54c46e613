# A party behind a thin link never finishes copying the keys

**Found by** a model tester, of the network.

Behind 20 Mbit/s, a party with an empty disk stayed at 7,003 of 30,003 keys while it received 187 MB.

**Cause.** Each fetch was repeated every second, and an answer that took over 3 s was thrown away. New fetches queued behind the old answers, so nearly all came too late.

**Fix.** An overdue fetch keeps its place and its answer is used. Other peers are asked for its transcripts only when they have nothing else to give. The wait before a repeat doubles, and starts from twice the time of that peer's last answer. A longer timeout was rejected, since a silent peer would then hold its transcripts for longer.

Test: `TestKeysThatComeLateAreUsed` in `internal/testing/sim`.

State: fixed
