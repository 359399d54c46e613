# After four operators denied a group, one party being down stopped the client's listings and turned `denied` into `retry`

**Found by** a model tester (policies).

With six parties up, no listing worked and each use of the denied group got `retry` for as long as the seventh was away.

`MaySee` and `MayCreate` asked only the party's own policy, so the three that had not revoked still showed the keys, and the parties split three to three.
Both apply rule 16 as signing does: a party also refuses what four of the policies that it holds forbid.

Test: `TestAPartyShowsAndMakesNoKeysWhereFourPoliciesForbidIt` in `internal/trust/policy`, with a planted break.

State: fixed
