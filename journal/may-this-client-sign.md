# One question says what a client may do with a key and a path

**Stands.** The code is in `internal/caller/job/rights`, `internal/coordinator/desk/findings.go` and `internal/keys/queries.go`.

## The problem

A job store knows no policy and no freeze, so an answer that comes from it alone needs the parties' word. We had grown five ways to get that, one fix at a time:

| Who | Asked | To learn |
|---|---|---|
| A gateway | `FindKeys` | May the client read this key's signatures? |
| A gateway | The same with `ToSign`, in a second queue | And is it frozen? |
| An idle gateway | One key, then the rest and one that cannot exist, and after 150 ms all of those beside the first | May the client bind a name? |
| `SignJob` | Its old request ID again | May it still sign? |
| `SignJob`, failing that | `GetKey`, and then `Frozen` | The same |

The last three each stood in for the question that was meant, and each had a fault: [a disabled child got through](bugs/signjob-answers-for-disabled-child.md), [a finished job waited for a dead cell](bugs/finished-signjob-waits-for-dead-cell.md), and [a denial became `retry`](bugs/denied-job-gets-retry-while-a-cell-is-down.md).

## What was built

A party answers only a client that may use some group. For each key it says: denied, disabled, unknown, or readable and then free, frozen or unchecked. The coordinator counts reading and signing apart, so a party that is unsure of its freezes stops no lookup. Gateways and the SDK share the code that gathers calls into questions. The SDK reaches it through a new call, `MaySign`, which users with a store of their own can make too.

An idle gateway asks once, about all of a call's keys, and that answer also ends the jobs that are finished or refused. So distant parties need no hedge.

| Option for `SignJob` | Verdict |
|---|---|
| Keep the parties' `denied`, and stop at the first `retry` | Two lines. But jobs with an approver or a forgotten ID would keep the second path, and its copy of the policy. Argued. |
| `GetDerivedKey` in place of `GetKey` | It misses a client that may see a group and not use it. Argued. |
| A flag on `GetKey`, one call for each job | [Unbatched questions](bugs/repeated-signjobs-make-calls-late.md) once made 8,626 of 9,000 repeats late. Argued. |
| Have the parties sign their answers | That was the other half of that cost. A dishonest coordinator could already answer the repeated ID from its own memory. Argued. |
| Remember the answer for a second | A freeze that has succeeded must hold at once. Argued. |
| **The gateway's question, batched in the SDK** | Chosen |

## Costs

- A finished `SignJob` trusts its coordinator's count, as the repeat did. With an approver it used to check vouchers for the parent.
- One client asks about at most 512 keys in a round trip, where repeats went on the stream.
- The first calls at an idle gateway look up all their keys at the parties, which signing would do a moment later.
- A job that an idle gateway refuses is not sent, so only the gateway logs its refusal.
- A client that may use no group now gets `denied` for a job that does not exist, as it did for every other.

## A trap

Other calls about keys carry tags for the newest epoch alone. A client with its own secret could then not repeat a job [while only the old epoch signs](bugs/jobs-stop-while-the-old-epoch-signs.md), as it could before. So `MaySign` carries tags for each epoch that may sign.

## Tests that went

`TestAFinishedJobGivesNoSignatureWhileItsKeyIsFrozen` and `TestRepeatingARecentJobAsksNothingAboutFreezes` faked the calls that are gone. `TestAFinishedJobGivesItsSignatureOnlyWhileItsClientMaySign` and `TestFinishedJobsShareQuestionsAndWaitForNoRequestID` replace them, and `TestAFrozenKeyAnswersNoRepeatedJob` now has a `SignJob` on real processes.
