# Jobs at the gateway

## The problem

A new user's first call, with a UUID as its request ID, got 400. To sign once, a caller had to fetch a stamp, store the ID, sign within ten minutes and handle doubt. Only Go had `SignJob` to do that, at [3,760 jobs a second](transit-and-jobs.md). The parties cannot remember a bare name, since four restored ones look like four healthy ones. So the gateway remembers it, in its owner's database (rule 34).

## Choices

| Question | Chosen | Rival, and why it lost |
|---|---|---|
| Commits for a new job | Two: its ID, and then its signature | Sign first, and commit once. A cancel could then never prove `never_signed`, and two messages could both be signed under one name. Argued. |
| Sharing logic with `SignJob` | One state machine with no I/O, and two drivers | A goroutine for each job on the SDK's blocking worker. A batch would hold 1,024 stacks. Argued. |
| Waiting in doubt | Not at all. One call gives the ID up, cancels it and signs under the next. | `SignJob`'s 30 s. They save approvals, which these jobs cannot have. The price is `withdrawn` more often. |
| Where the store's identity is | In a row among the jobs, which every transaction looks for | A table of its own, or a check on connecting. Either would pass after `TRUNCATE`. |
| Who makes the identity | `jobs init`, always at random | Taking it from the configuration. A deploy script would then turn an empty database into the old one. |
| A revoked client | Any answer from the store alone waits for a fresh question to the parties, which callers share | Caching their word for a second would outlast `policy await`. Looking the request ID up proves nothing after a rollback. |
| The embedded store | bbolt, opened for each transaction under a file lock | SQLite in pure Go shares a file by itself, but is a far larger thing to build and to trust. Not built. |
| How SQL is sent | One message for a transaction, with its values in hex | Parameters in a pipeline. They would save up to a fifth of the server's CPU, which goes to parsing. But a gateway that stopped between the statement and the commit would keep its rows locked. |
| An approver | Refused with a job | An approval covers one request ID, so the gateway would have to call the approver for each. |
