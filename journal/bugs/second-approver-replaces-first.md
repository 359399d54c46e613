# Ordinary policy commands did without a client's approver, and did not say so

**Found by** a model tester, who ran `require-approver` a second time to add a treasurer to a risk check. Going through every policy command then gave five ways:

| Change | What it did |
|---|---|
| `require-approver` with another card | Replaced the first |
| The same for one group, under an approver for `'*'` | Hid that one there |
| `revoke-client`, then `add-client` | Forgot the approver |
| A second client for a new secret, as the manual advised | Gave the same caller the same keys with no approver |
| `init --version N` | Started with no guard, and lacked the note that `--lost --offline` gives |

**Cause.** An approver belongs to a client's entry, and each command looked only at what it was asked to set.

| Option | Verdict |
|---|---|
| Several approvers for a group | A request has room for one approver's tags. One approver can ask another. |
| An approver belongs to a group, whoever signs | Closes the last three ways by itself. But it changes the signed format, and forbids a trusted client beside a guarded one. |
| Print what was dropped | Seven operators run these from scripts. |
| A new client inherits the group's approver | A guess, where two clients of a group have different ones |
| **Refuse, unless a flag says so; and keep a revoked client's approvers** | No new format. A script that adds a client to a guarded group needs one more flag. |

**Fix.** The last row. A revoked client stays as an entry with approvers and no group, the form that `init --lost` already made. The parties treat it as unlisted, `policy await` as stopped, and a succession carries it without counting it as leave. A party of an earlier release takes it for a client with no group, and so denies it too.

**What that fix broke.** A second tester revoked a client that had an approver, and ran `allow-group` with its name. The revoked secret then signed alone, where release 0.5.0 had said that there was no such client. The entry looked just like that of a client that was denied its last group, for which `allow-group` must work. So `revoke-client` now adds ` (revoked)` to the name, which needs no new format. Also, a new card that took over a name wiped out the old card's entry, so the old card could come back with no approver. That entry now stays.

**A stale working copy.** Two changes to a copy from before a revocation let the revoked secret sign again. The parties raise `stale_policy` only until the version passes theirs. Asking them would keep an operator from revoking while the cluster is out of reach, so each change is now also kept beside the admin key, as revisions of the manifest are. That cannot help if the key's whole directory goes back.

**Tests.** `approver-kept.txtar` and `stale-policy.txtar` in `test/setup`, `TestANewClientSkipsNoApprover` in `internal/trust/policy`, and `TestAClientThatIsRevokedAndAddedAgainStillNeedsItsApprover` in `test/access`.

State: fixed
