# A job gives up an ID in doubt, and stores that before it cancels

**Stands.** The code is in `internal/caller/job`.

## The problem

The parties used to turn doubt into `outcome_unknown` after 30 s, and `SignJob` took a new ID on that word. That answer was a guess, and was taken back for 101 of 35,630 IDs in one record. Now doubt is a `retry` with `in_doubt`, which lasts as long as a party is away. So a job must decide when to stop waiting, or it ends only with all seven up.

`SignJob` also dropped an ID without cancelling it. A worker that was waiting for its approver could then have that ID signed after `CancelJob` had returned. A script on real processes showed this at 40d7f10b.

Two facts shaped the answer. A call lasts 2 s by default, and the next may come from another process, so a patience of 30 s cannot live in a call. And users have written their own `JobStore`, which keeps three fields: a digest, one request ID and an outcome. A new field would be dropped by them without a word.

All the rivals below were argued, and none was built.

## Where the patience is counted

| Option | Why not |
|---|---|
| In the call | A call of 2 s never reaches 30 s. |
| In the `Client`'s memory | A worker that is started for each try never ends its job. |
| The time of the first doubt, in the store | It needs a new field, or one more write and one more state for each doubt. |
| The time at which the ID was made, in its name, alone | An ID that waited a minute for its approver would be given up at a pause of a second, and need a second approval. |
| **The same, but a call waits from the first doubt for as long as its deadline allows** | Chosen. |

The name had room for 27 characters after the longest job ID. Nine now hold the time, which leaves 85 random bits there, and 130 for a job ID of up to 91 bytes.

The first idea was to cut a job's `Sign` into short calls, and look at the clock between them. But each new call has a new call ID, so it must take the last one over, and that can cause the very doubt that it looks for. Now nothing is cut short until a coordinator has said `in_doubt`.

## Telling a replacement from a cancelled job

A worker that is told `cancelled` took it that another had cancelled the job and died, and stored that outcome. Once `SignJob` cancels IDs itself, that would cancel jobs that nobody asked to cancel.

| Option | Why not |
|---|---|
| Replace any ID that is `cancelled` | An operator who cancels the ID by hand, gets `never_signed` and builds another payment would then see both paid. |
| Store the new ID first, and cancel the old one afterwards | A crash in between leaves the old ID open, and the store has forgotten it. |
| A second row for the job | A store that updates the user's own table has no such row. |
| **Store the ID with `!` for its dot, and then cancel** | Chosen. It has the same length, and a worker of an earlier release gets `invalid` for it, and changes nothing. |

The first character after the job's ID used to mark a first ID. It now means that every earlier ID was proved never signed, which earlier releases read rightly too. A proof that comes later than the replacement is lost, since the store shows only the latest ID. Such a job's cancel says `outcome_unknown`.

## A repeat that overtook its own hand-over

With 300 calls under way and a link that failed for 12 s, 219 to 221 repeats got `outcome_unknown` while their own `Client` held the signatures. Without the timer they would get `in_doubt` instead. But repeats go before hand-overs, and after a jam both draw on one budget, so they would delay the only thing that ends their doubt. A repeat now takes the kept signature over and sends it at once.

## The Solana worker

Its proof that a transaction never landed reads 151 blocks, and public nodes allow 40 such calls in 10 s. Six runs in a row read the same 40 and failed. It now waits for `Retry-After` and goes on. When the parties cannot say whether an expired transaction was signed, it used to stop and ask for a person. A transaction's ID is its payer's signature, so the worker now verifies each ID in those blocks against its message. That was run only against the simulator, whose blocks are nearly empty.

## As built

| The call's deadline | It gives the ID up |
|---|---|
| is over twice `Patience` away | `Patience` after it first hears of the doubt |
| is nearer, as the default of 2 s is | once the ID is older than `Patience`, and the call has waited in doubt for half of its time |

So the patience spans calls and workers. It reads the ID's age from its name, by the workers' clocks, and a wrong clock changes only the wait.
