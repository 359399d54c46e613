package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"keelway.example/oncesig/internal/caller/job"
)

// MaxJobID is the longest ID of a job, in bytes.
const MaxJobID = 100

// Job is something that must get exactly one signature.
type Job struct {
	ID      string // your own, unique in its store: 1 to MaxJobID bytes of text that does not end in a space
	Key     KeyID
	Path    *string // if set, sign with Key's child at this path
	Message []byte
	// Approval, for a job at a gateway, is what [Approver.ApproveJob] gave, if the policies name an approver.
	Approval []byte
	// Approve, for SignJob, fetches the approval for a request, once its ID has been stored.
	// That covers the ID, so it is called again if that is replaced.
	Approve func(context.Context, Request) ([]byte, error)
}

// JobState is what a JobStore keeps for one job.
type JobState struct {
	Digest [sha256.Size]byte // of the key, path and message
	// RequestID is to be kept byte for byte. While an ID is being replaced, it has a "!" in place of its dot.
	RequestID RequestID
	// Signature is empty until the job is signed. A cancelled job has a short text here
	// instead, which a store treats like a signature, and a worker of any release will not replace.
	Signature []byte
}

// JobStore keeps jobs' states for all the workers that may take them up. Package
// sqlstore has one for database/sql.
type JobStore interface {
	// Swap stores next if the job has no state, or an unsigned one whose request
	// ID is was. It returns the job's state afterwards, changed or not. It must be
	// atomic, and durable before it returns. For an auditor's sake, it should keep
	// each request ID that it replaces.
	Swap(ctx context.Context, job string, was RequestID, next JobState) (JobState, error)
}

// SignJob returns a job's one signature, however many workers call it and wherever
// they crash. It stores a request ID before sending it, and the signature before
// returning it. If the ID stays in doubt for Config.Patience, it cancels the ID, and
// unless that gives the signature, signs the same message under a new one. So it ends
// with any threshold of the ID's cell up. It also replaces an ID whose outcome is unknown.
//
// The same job ID with another key, path or message gives ErrConflict, and a job that
// was cancelled gives ErrCancelled. A frozen or disabled key or a revoked client gives ErrDenied, even for a job
// that has its signature, so that needs the parties too. After ErrRetry or a failure of the store, call it again.
func (c *Client) SignJob(ctx context.Context, store JobStore, j Job) ([]byte, error) {
	ctx, cancel := bound(ctx, c.cfg.Timeout)
	defer cancel()
	return c.signJob(ctx, store, j, c.cfg.Patience)
}

func (c *Client) signJob(ctx context.Context, store JobStore, j Job, patience time.Duration) ([]byte, error) {
	if len(j.Approval) > 0 {
		return nil, invalid("approval", errors.New("that of a job holds only at a gateway; set Approve, or use GatewayJobs"))
	}
	end, err := c.runJob(ctx, job.ToSign, store, j, patience)
	if err == nil && end.Outcome != Signed {
		err = &Refusal{Code: ErrCancelled, Message: fmt.Sprintf("job %q was cancelled, with the outcome %s", j.ID, end.Outcome)}
	}
	return end.Signature, err
}

// CancelJob stops a job from ever getting a new signature, under any request ID, and says
// whether it has one. The outcome is stored before it is returned, and never changes. It is
// NeverSigned only if the parties have said so of every ID that the job has had. If the ID
// stays in doubt for Config.Patience, it is OutcomeUnknown. After ErrRetry or a failure of
// the store, call it again.
func (c *Client) CancelJob(ctx context.Context, store JobStore, j Job) (Cancellation, error) {
	ctx, cancel := bound(ctx, c.cfg.Timeout)
	defer cancel()
	return c.runJob(ctx, job.ToCancel, store, j, c.cfg.Patience)
}
