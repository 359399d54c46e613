# `sqlstore` read digits in a standby's name as the number of standbys

**Found by** a model tester. With `synchronous_standby_names = '"db3 (east)"'`, the store waited for three standbys, and no job was signed.

**It was worse than it looked.** With `"db0 (east)"` it waited for none. A commit that no standby had was then a success, so a failover could have signed the job again.

**Cause.** The pattern took the first number before a parenthesis, wherever it stood.

**Fix.** In PostgreSQL's scanner a name holds a parenthesis only in quotes, and the count comes before every name. So the count is the setting's first number, if no quote comes before it and a parenthesis follows. Matching `ANY` and `FIRST` without regard to case was the other option, but that would rest on the database's locale.

**Tests.** `TestOneStandbyIsEnoughWhereverTheServerSaysSo` and `TestTooFewStandbysAreNoSuccessHoweverTheyAreNamed` in `test/interop` put ten spellings to a real server and standby. Four failed before.

State: fixed
