# A crowd of JSON sessions redials under load, and the handshakes take the cores

**Found by** `workloads/callers/crowd.json --api json`, in which 10,000 sessions send the peak to one coordinator under TLS.

**Cause.** HTTP/1.1 carries one call at a time. A session that keeps one connection dials another whenever two of its calls overlap, and closes it afterwards. The slower the calls, the more overlap. A handshake costs the coordinator as much as several calls, so calls get slower still. One that waits for a handshake cannot even be refused.

Each row is one run of 8 s on 16 cores of a Xeon, which the callers shared. V was 106 to 113 µs.

| | Signatures a second | Within 250 ms | Tries with no answer in a second | The callers' cores |
|---|---|---|---|---|
| As it is: four handshakes at once | 3,287 | 4% | 176,111 | 9.6 |
| One at a time | 5,860 | 9% | 109,115 | 8.4 |
| No TLS at all | 20,003 | 25% | 0 | 8.6 |

In the first, handshakes were 55% of the coordinator's CPU, and dialling was 78% of the callers'.

**What failed.** We had guessed that fewer turns for handshakes, while calls are late, would end it. The second row is the most that this could gain. Callers pay for each hello before the coordinator can hold it back, and the calls behind those hellos still wait. The cure is for calls to share a connection, as they do by gRPC or the SDK, or for callers to keep the connections that they dial. We have not tried callers on machines of their own.

A hello that has waited a quarter of a second could be closed, and [a patch](json-crowd-redials.patch) does so. It makes things worse, since each caller that is turned away dials again. Each row is one run at `--scale 0.1` on three cores of a shared machine, which the callers used too:

| | Signatures a second | Never signed, of 44,561 | Tries with no answer in a second |
|---|---|---|---|
| As it is | 2,490 | 1,611 | 31,135 |
| With the patch | 975 | 26,148 | 62,754 |

The test below passed with the patch, because it took a failed dial for an answer. It no longer does.

Refusing a churning client's calls at once would end their overlap, and so its dials. But churn shows only once connections close, and the test's first wave of dials alone takes a second. It would also refuse a client's well-kept connections for the sake of its other programs. It was argued, and not built.

**Test.** `TestSessionsWhoseCallsOverlapAreAnsweredWithinASecond` in `internal/node/apiserver` shows the line of handshakes, on virtual time.

State: open
