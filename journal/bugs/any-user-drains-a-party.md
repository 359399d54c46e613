# Any user of a host could drain its party

**Found by** a model's review of the manual's warnings.

A `POST /drain` on loopback needed no right at all. The party then took no work until its restart, unless it was one of the last four.

**Cause.** The admin listener did not ask who was calling.

**Fix.** The party looks up the owner of the caller's socket, and obeys only root and its own user, who could also stop it by a signal. Proof of the party's secret was the rival, but a sealed secret would then need its KMS for each drain.

**Cost.** Scripts that drain as another user must begin with `sudo -u oncesig`.

**Test.** `TestAnotherUserCannotDrainAParty` in `test/e2e`, and `test/systemd/checks.sh`.

State: fixed
