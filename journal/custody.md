# A caller keeps its signature until the parties have it

**Stands in part.** The SDK still keeps a signature until four parties have it. The sample and the marks for strays are both gone: parties now [acknowledge each row](stored-before-given.md).

## The problem

The SDK forgot an answer once its coordinator had said "ready" a second later, on any connection. That showed only that the coordinator
was alive. The acknowledgement could be stuck on another connection, and a coordinator drops a try after a second. The publication could also be
lost on its link. The members then rebuild the signature, unless one of them restarts first, and then a retry got `outcome_unknown`. A hand-over had
the same flaw: it was answered when it had been sent, and given up after 30 s. `TestAReturnedSignatureIsSafeWhileItsCallerLives` has four such losses.

## How the coordinator learns what is stored

| Option | Verdict |
|---|---|
| Say "published" once the message is sent | It mends the stalled connection, but not a lost message, nor sums that come after the members have stopped waiting. |
| Go by the echo of the next heartbeat | Results travel on another connection than beats do. |
| Parties acknowledge each publication | Exact, but it changes the wire, so an upgrade would split the cluster. It also shows that a message came, and not that it was stored. |
| Ask about every signature | Seven questions for each. |
| **Ask about one signature of each message and stamp** | Kept. It uses the question that a repeat asks. In a simulated burst of 1,000 calls it takes under 500 questions in under 50 messages. |

The sample first had a gap. If a publication was lost, and that very signature reached the parties by a takeover, a cancel, a hand-over or as an orphan, the rest of
its group were confirmed too. `TestASignatureThatCameAnotherWayDoesNotSpeakForItsBatch` shows it.

| Option | Verdict |
|---|---|
| Sample at random, or sample two | It makes the error rarer, and does not rule it out. |
| Put a decoy result in each publication | A party stores nothing without a client's tag. |
| Parties remember which message brought each result | It costs memory and time for every signature. |
| **Parties remember the few results that came another way** | Kept. Such a stray does not count for its group, which is then handed over. |

A coordinator marks a publication of strays, and a party marks its finding. Both marks are values that meant nothing before, so the wire keeps its version.
They are less tidy than two new fields, which would have split a cluster during its upgrade. The gap stays open until every node has been upgraded.

The caller hears through a list of refs on a batch that would be sent anyway, at about three bytes a call. Only good news is sent. An acknowledgement that came
late, an unknown try and a silent party all look alike to the SDK, which hands the signature over. A running count would have been smaller, but one
signature that is never stored would hold up all that follow it.

## What it gains and costs

When a coordinator dies, its callers now hand over only what was not confirmed, which is about 150 ms of answers where it was a second. `Sign` is no slower.
`Close` is, since it waits for the word: one `oncesig sign` on loopback took 17 ms, and now takes about 57 ms.

## One rule for publishing early

A rebuilt signature was sent at the next dispatch if its request was contested, at once for a cancel, and with a flush of all other news for a hand-over.
Now any signature that no batch here made is sent by itself, at once, before its answer. Holding the answers until the next dispatch would have saved
messages, at up to 16 ms for calls that are late already. Each such signature costs a verification and a step of its own anyway.

## A wrong guess

We first asked only the four members, and confirmed on their word. `TestNoCallOfTheSDKIsLeftInDoubt` failed on two seeds. A site held the coordinator and three members,
and died before the other parties had their copies, so a lookup by ID found one result. The second of hand-overs had been hiding that. A confirmation now waits
half a second for every party that is on time.
