# Across a cut, IDs that a relisted cell has just signed get `outcome_unknown`

**Found by** a model tester.

**Steps.** Two cells. Remove cell 1. Later sign a revision that lists it again. The site with cell 0 and coordinator 1 is cut off before it installs that (an unreachable site is also the natural reason to bring a standby cell back). Install it at the other site, start cell 1 on its old disks, and sign there. Retry the IDs at coordinator 1.

**Result.** 20 of 20: 410 `outcome_unknown`, "the request ID belongs to cell 1, which is not in the cluster; send the same message under a new ID".

**Cause.** `refuseUnlisted` (internal/coordinator/router/router.go) makes final what four parties of cell 0 say of their own manifest. `Desk.NoCell` (desk/polls.go) argues that an unlisted cell "gets its keys from t of them, who must know of it first". A cell with old disks needs no keys from them. By reading, the same holds for a brand-new cell that is filled by `backup restore`.

**Test.** `relisted-cell-id-called-unknown.mjs`, for `test/open/run`.

State: open
