package handlers

import (
	"context"

	"keelway.example/oncesig/internal/coordinator/timing"
)

// storeFailing leaves the cause to the log, since that is not for strangers.
const storeFailing = "the job store is failing; see the gateway's log, or `oncesig doctor`"

// JobsFailing says why every job would fail here though the parties can sign, or nothing. It waits for the parties only if they have been silent for seconds.
func (a *API) JobsFailing(ctx context.Context) string {
	if a.jobStore == nil {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Deadline)
	defer cancel()
	switch {
	case a.jobStore.Failing() != nil:
		return storeFailing
	case !a.signer.Ready():
	case a.revoked.Load():
		return unlisted
	case a.jobStore.Refresh(ctx) != nil:
		return "too few parties witness the job store; see their alarms, and the gateway's log"
	}
	return ""
}
