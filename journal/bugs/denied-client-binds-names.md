# A client that the parties refused could bind job names

**Found by** a model that read the code. A test then confirmed it.

**How it showed.** A read-only, revoked or unlisted client had a live token in a namespace that another client also used, as after a change of secret. It sent a job and got `denied`. The other client then got `id_conflict` for that name, for good. Its cancel did nothing, since a cancel already asked the parties first.

**Cause.** A gateway knows no policy, and stores a job's ID before it sends that to the parties.

| Option | Verdict |
|---|---|
| Ask the parties before every new job | It adds a third trip to the parties' two, and seven lookups of a key to each job. Argued. |
| Free the name when the parties deny it | The owner could get a final `id_conflict` meanwhile, and a crash would leave the name bound. Argued. |
| Remember the parties' word for each key | With 60,000 keys many jobs would ask. It gains nothing, since a client that may use one key can bind any name with that. |
| **Remember it for the client, for a second** | Kept. Every signature renews it, and a denial ends it. |

A gateway that has been idle for a second asks about one key before its next job. A busy one asks nothing. A client that is revoked can still bind names until its gateway hears the first denial, and for a second at most.

**Tests.** `TestAClientThatMayNotSignBindsNoName` in `test/access`, and `TestARevokedClientBindsNoName` and `TestABusyGatewayAsksNoQuestionForANewJob` in `internal/node/jobs`.

State: fixed
