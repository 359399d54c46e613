package client

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
)

// MaxJobID is the longest ID of a job, in bytes.
const MaxJobID = 100

// Job is something that must get exactly one signature.
type Job struct {
	ID      string // your own, unique in its store: 1 to MaxJobID bytes of text
	Key     KeyID
	Path    *string // if set, sign with Key's child at this path
	Message []byte
}

// JobState is what a JobStore keeps for one job.
type JobState struct {
	Digest    [sha256.Size]byte // of the key, path and message
	RequestID RequestID
	Signature []byte // empty until the job is signed
}

// JobStore keeps jobs' states for all the workers that may take them up. Package
// sqlstore has one for database/sql.
type JobStore interface {
	// Swap stores next if the job has no state, or an unsigned one whose request
	// ID is was. It returns the job's state afterwards, changed or not. It must be
	// atomic, and durable before it returns.
	Swap(ctx context.Context, job string, was RequestID, next JobState) (JobState, error)
}

// SignJob returns a job's one signature, however many workers call it and wherever
// they crash. It stores a request ID before sending it, replaces that only when
// its outcome is unknown, and stores the signature before returning it. The same
// job ID with another key, path or message gives ErrConflict. After ErrRetry or a
// failure of the store, call it again.
func (c *Client) SignJob(ctx context.Context, store JobStore, job Job) ([]byte, error) {
	r, no := job.request()
	if no != nil {
		return nil, no
	}
	ctx, cancel := bound(ctx, c.cfg.Timeout)
	defer cancel()
	var state JobState
	var signature []byte
	digest := sha256.Sum256(slices.Concat(r.Key[:], []byte{byte(len(r.Path))}, []byte(r.Path), r.Message))
	for backoff := minBackoff; ; {
		var err error
		next := JobState{Digest: digest, RequestID: state.RequestID, Signature: signature}
		if signature == nil {
			if next.RequestID, err = c.NewRequestID(ctx, job.ID+"/"+strings.ToLower(rand.Text())); err != nil {
				return nil, err
			}
		}
		if state, err = store.Swap(ctx, job.ID, state.RequestID, next); err != nil {
			return nil, fmt.Errorf("storing job %q: %w", job.ID, err)
		}
		switch {
		case state.Digest != digest:
			return nil, &Refusal{Code: ErrConflict, Message: fmt.Sprintf("job %q was first taken up with another key, path or message", job.ID)}
		case len(state.Signature) == 0:
		case slices.Equal(state.Signature, signature), Result{Key: r.Key, Path: r.Path, Message: r.Message, Signature: state.Signature}.Valid():
			return state.Signature, nil
		default:
			return nil, fmt.Errorf("the store holds an invalid signature for job %q", job.ID)
		}
		r.ID = state.RequestID
		if signature, err = c.sign(ctx, r); errors.Is(err, ErrOutcomeUnknown) {
			// A closed stamp takes a moment to be replaced.
			select {
			case <-time.After(backoff):
				backoff = min(2*backoff, maxBackoff)
			case <-ctx.Done():
				return nil, retry("job "+job.ID, ctx.Err())
			}
		} else if err != nil {
			return nil, err
		}
	}
}

// request checks the job before anything is stored for it.
func (j *Job) request() (Request, *Refusal) {
	r := Request{Key: j.Key, Message: j.Message}
	if len(j.ID) > MaxJobID || ident.CheckName(j.ID) != nil {
		return r, invalid("job", fmt.Errorf("an ID is 1 to %d bytes of UTF-8 text without control characters", MaxJobID))
	}
	if j.Path != nil {
		r.Path = pb.Label(*j.Path)
		if no := checkPath(r.Path); no != nil {
			return r, no
		}
	}
	return r, r.check()
}
