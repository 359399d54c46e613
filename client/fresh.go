package client

import (
	"context"
	"time"
)

// SignFresh signs a request that has no ID, for a caller that stores none, and returns the ID that it signed under.
// It makes IDs as SignJob does, and tells onID of each, if that is set, before sending it. It waits for one
// that is in doubt for a quarter of its time at most. Each call gives another signature, so where a job
// must have only one, use SignJob.
func (c *Client) SignFresh(ctx context.Context, r Request, onID func(RequestID)) (RequestID, []byte, error) {
	if r.ID != "" || len(r.Approval) > 0 || r.Lookup {
		return "", nil, &Refusal{Code: ErrInvalid, Field: "request_id", Message: "request_id: SignFresh takes only a key, a path and a message"}
	}
	ctx, cancel := bound(ctx, c.cfg.Timeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	job := Job{ID: "fresh", Key: r.Key, Message: r.Message}
	if r.Path != "" {
		job.Path = &r.Path
	}
	if onID != nil {
		job.Approve = func(_ context.Context, r Request) ([]byte, error) {
			onID(r.ID)
			return nil, nil
		}
	}
	var store unsharedJob
	signature, err := c.signJob(ctx, &store, job, min(c.cfg.Patience, time.Until(deadline)/4))
	if err != nil {
		return "", nil, err
	}
	return store.state.RequestID, signature, nil
}

// unsharedJob is the store of a job that has one worker, and ends with it.
type unsharedJob struct{ state JobState }

func (s *unsharedJob) Swap(_ context.Context, _ string, _ RequestID, next JobState) (JobState, error) {
	s.state = next
	return next, nil
}
