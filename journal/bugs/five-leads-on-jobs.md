# Five leads about jobs that gave no wrong answer or lasting outage

**Found by** models, reading the code and earlier runs.

| Lead | What became of it |
|---|---|
| A client binds names for a second after its revocation | That is [the promised bound](denied-client-binds-names.md), which `TestARevokedClientBindsNoName` holds. It gets no signature, and could have bound the same names a second earlier. |
| An idle gateway binds no name for an unknown key, though a busy one does | True, and [since fixed](refused-job-leaves-name-free.md). The name still got one signature. |
| One damaged record stops pruning for good, and a passing fault marks the file until a restart | Pruning stops and names `jobs accept-loss`, after which it goes on, as `TestAcceptingALossKeepsEveryJobThatCanBeRead` shows. A gateway no longer remembers damage. |
| After an overload, every job was refused for 7 s, once | Not reproduced. After each of twelve floods of 12 s, with 96 batches of 500 under way on both kinds of store, the next job was signed within 250 ms. A store that stalls would look like that, and [is now logged](slow-job-store-is-not-reported.md). |
| The file is opened anew for each transaction, and its reads write | Both are meant. No gateway then goes on with a file that was replaced, or [trusts a failed sync](file-store-trusts-failed-sync.md). |

State: no bug
