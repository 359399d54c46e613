# Four leads on disk and memory

**Found by** model testers at 0.8.0, who saw each once or only read it.

| Lead | What a check showed |
|---|---|
| A token file over 16 MiB starts, and then all its tokens are denied | It had been mended: such a file stops the start. `internal/node/daemon/gateways_test.go` has the case. |
| Each restart of a party leaves a `.run` file | That is meant. They are empty, name the runs that have had the journal, and only the last 256 are kept (`noteRun`). |
| Parties copy back rows that they have just deleted | No row of a party's own goes early [any more](../nothing-deleted-for-room.md). A full party that starts fetches copies that it had given up, and may give them up again, but only in its first pass. `TestAFullPartyDoesNotKeepCopyingWhatItGivesUp` in `internal/party/copying` shows that it ends. |
| Abandoned calls to make keys take a coordinator past its memory | It was real, at 246 and 258 MiB of 192, but abandoning was not the cause. The abandoned calls' labels took 30 MB, and dealings that waited on the links 130. So it is the fault of making many keys at once on a small coordinator (`making-keys-passes-coordinators-memory`). With that mended, this case peaks at 160. |

State: no bug
