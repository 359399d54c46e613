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
	"keelway.example/oncesig/internal/caller/line"
)

// MaxJobID is the longest ID of a job, in bytes.
const MaxJobID = 100

// Job is something that must get exactly one signature.
type Job struct {
	ID      string // your own, unique in its store: 1 to MaxJobID bytes of text that does not end in a space
	Key     KeyID
	Path    *string // if set, sign with Key's child at this path
	Message []byte
	// Approve, if set, fetches the approval for a request, once its ID has been stored.
	// An approval covers the ID, so it is called again if that is replaced.
	Approve func(context.Context, Request) ([]byte, error)
}

// JobState is what a JobStore keeps for one job.
type JobState struct {
	Digest    [sha256.Size]byte // of the key, path and message
	RequestID RequestID
	// Signature is empty until the job is signed. A cancelled job has a short text here
	// instead, which a store treats like a signature, and a worker of any release will not replace.
	Signature []byte
}

// cancelledAs precedes the outcome in the signature of a cancelled job.
const cancelledAs = "cancelled: "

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
// they crash. It stores a request ID before sending it, replaces that only when
// its outcome is unknown, and stores the signature before returning it. The same
// job ID with another key, path or message gives ErrConflict, and a job that was
// cancelled gives ErrCancelled. After ErrRetry or a failure of the store, call it again.
func (c *Client) SignJob(ctx context.Context, store JobStore, job Job) ([]byte, error) {
	ctx, cancel := bound(ctx, c.cfg.Timeout)
	defer cancel()
	w, err := c.takeUp(ctx, store, job)
	for backoff := minBackoff; err == nil && w.end.Outcome == ""; backoff = min(2*backoff, maxBackoff) {
		err = w.sign(ctx, backoff)
	}
	if err == nil && w.end.Outcome != Signed {
		err = &Refusal{Code: ErrCancelled, Message: fmt.Sprintf("job %q was cancelled, with the outcome %s", job.ID, w.end.Outcome)}
	}
	if err != nil {
		return nil, err
	}
	return w.end.Signature, nil
}

// CancelJob stops a job from ever getting a new signature, under any request ID, and says
// whether it has one. The outcome is stored before it is returned, and never changes. It is
// NeverSigned only if the job has had no other request ID, and was first taken up by this
// release or a later one. After ErrRetry or a failure of the store, call it again.
func (c *Client) CancelJob(ctx context.Context, store JobStore, job Job) (Cancellation, error) {
	ctx, cancel := bound(ctx, c.cfg.Timeout)
	defer cancel()
	w, err := c.takeUp(ctx, store, job)
	for err == nil && w.end.Outcome == "" {
		err = w.cancel(ctx)
	}
	if err != nil {
		return Cancellation{}, err
	}
	return w.end, nil
}

// worker is one call's view of a job.
type worker struct {
	client  *Client
	store   JobStore
	job     Job
	digest  [sha256.Size]byte
	request Request      // with the ID that the store last showed
	end     Cancellation // once the store shows one
}

// firstID marks the name of a job's first request ID. It is not a character of rand.Text.
const firstID = "1"

// blankID is offered to the store, which has no plain read, when no real ID can be. No party knows
// its stamp, so nothing is ever signed under it, and a worker of any release replaces it.
var blankID = RequestID(ident.RequestID{Name: "blank"}.String())

// takeUp checks the job, and then stores a first request ID for it unless it has one.
func (c *Client) takeUp(ctx context.Context, store JobStore, job Job) (*worker, error) {
	if len(job.ID) > MaxJobID || ident.CheckName(job.ID) != nil {
		return nil, invalid("job", fmt.Errorf("an ID is 1 to %d bytes of UTF-8 text without control characters", MaxJobID))
	}
	r := Request{Key: job.Key, Message: job.Message}
	if job.Path != nil {
		r.Path = pb.Label(*job.Path)
		if no := checkPath(r.Path); no != nil {
			return nil, no
		}
	}
	if no := r.check(); no != nil {
		return nil, no
	}
	w := &worker{client: c, store: store, job: job, request: r}
	w.digest = sha256.Sum256(slices.Concat(r.Key[:], []byte{byte(len(r.Path))}, []byte(r.Path), r.Message))
	padded := ident.Padded(job.ID)
	id := blankID
	if !padded {
		// Half the time is kept for the store, which can answer for a finished job with no cluster.
		deadline, _ := ctx.Deadline()
		half, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
		if made, err := w.makeID(half, firstID); err == nil {
			id = made
		} else if !errors.Is(err, ErrRetry) || ctx.Err() != nil {
			return nil, err
		}
	}
	switch err := w.swap(ctx, id, nil); {
	case err != nil || w.request.ID != blankID || w.end.Outcome != "":
		return w, err
	case padded: // only a job that an earlier release took up may have such an ID
		return nil, invalid("job", ident.ErrPadded)
	}
	return w, w.newID(ctx, firstID)
}

func (w *worker) makeID(ctx context.Context, mark string) (RequestID, error) {
	return w.client.NewRequestID(ctx, w.job.ID+"/"+mark+strings.ToLower(rand.Text()))
}

func (w *worker) newID(ctx context.Context, mark string) error {
	id, err := w.makeID(ctx, mark)
	if err != nil {
		return err
	}
	return w.swap(ctx, id, nil)
}

// swap offers the store a new ID or an end for the job, and takes up whatever it then holds.
func (w *worker) swap(ctx context.Context, id RequestID, end []byte) error {
	state, err := w.store.Swap(ctx, w.job.ID, w.request.ID, JobState{Digest: w.digest, RequestID: id, Signature: end})
	if err != nil {
		return fmt.Errorf("storing job %q: %w", w.job.ID, err)
	}
	w.request.ID = state.RequestID
	switch stored := string(state.Signature); {
	case state.Digest != w.digest:
		return &Refusal{Code: ErrConflict, Message: fmt.Sprintf("job %q was first taken up with another key, path or message", w.job.ID)}
	case stored == "" && len(end) > 0 && state.RequestID == id:
		return fmt.Errorf("the store did not keep the outcome of job %q", w.job.ID)
	case stored == "":
	case stored == cancelledAs+string(NeverSigned), stored == cancelledAs+string(OutcomeUnknown):
		w.end.Outcome = Outcome(strings.TrimPrefix(stored, cancelledAs))
	case stored == string(end) || w.request.verify(state.Signature) == nil:
		w.end = Cancellation{Outcome: Signed, Signature: state.Signature}
	default:
		return fmt.Errorf("the store holds an invalid signature for job %q", w.job.ID)
	}
	return nil
}

// sign sends the job's ID, and stores what comes of it.
func (w *worker) sign(ctx context.Context, backoff time.Duration) (err error) {
	r := w.request
	if w.job.Approve != nil {
		if r.Approval, err = w.job.Approve(ctx, r); err != nil {
			return fmt.Errorf("approving job %q: %w", w.job.ID, err)
		}
	}
	switch signature, err := w.client.SignRequest(ctx, r); {
	case err == nil:
		return w.swap(ctx, r.ID, signature)
	case errors.Is(err, ErrCancelled): // by a worker that has yet to store that, and may have died
		return w.cancel(ctx)
	case !errors.Is(err, ErrOutcomeUnknown):
		return err
	}
	// A closed stamp takes a moment to be replaced.
	select {
	case <-time.After(backoff):
		return w.newID(ctx, "")
	case <-ctx.Done():
		return line.Retry("job "+w.job.ID, ctx.Err())
	}
}

// cancel cancels the job's ID, and stores the outcome unless another worker has replaced that ID.
func (w *worker) cancel(ctx context.Context) error {
	end, err := w.client.Cancel(ctx, w.request)
	if err != nil {
		return err
	}
	if end.Outcome == Signed {
		return w.swap(ctx, w.request.ID, end.Signature)
	}
	// An earlier ID was replaced only because it may have been signed.
	if !strings.HasPrefix(w.request.ID.Name(), w.job.ID+"/"+firstID) {
		end.Outcome = OutcomeUnknown
	}
	return w.swap(ctx, w.request.ID, []byte(cancelledAs+end.Outcome))
}
