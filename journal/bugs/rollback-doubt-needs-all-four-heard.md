# A coordinator that ran through a rollback called a key unknown, unless it had heard all four parties

**Found by** a model tester of keys and restores.

**How it showed.** A coordinator was restarted while party 4 was stopped, and signed with a key. Parties 1 to 4 then went back to disks from before the key, with the others down. The coordinator said `unknown_key`, and left the key out of listings.

**Cause.** It compared each party's count of confirmed runs only with that party's own highest. It had none for party 4, so it saw three parties lose keys, and [it takes four](rolled-back-quorum-calls-key-unknown.md).

**Fix.** A party also counts if it has fewer runs than four parties have had. At most three can lag behind four others, so lag alone causes no `retry`. The highest count of any one party would not do, since one liar could then stop all listing.

**Test.** `TestACoordinatorSeesTheRollbackOfAPartyThatItNeverHeard` in `internal/keys`.

State: fixed
