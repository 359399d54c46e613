package client

import (
	"context"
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

// This file is all that a job does about its request IDs (rule 31). The store holds one of three states, and each
// step is a compare-and-swap, so any worker can go on from wherever another died.
//
//	State      Step                                    Next
//	an ID      sign: a signature                       ended
//	           sign: outcome_unknown                   a new ID
//	           sign: in doubt, past the patience       given up
//	           cancel, or sign: cancelled              ended
//	given up   sign, which cancels: a signature        ended
//	           sign, which cancels: no signature       a new ID
//	           cancel                                  ended
//	ended      none
//
// So no ID is left behind before it has been cancelled or has lost its seats. A forked party may sign
// it all the same, but the store takes a signature only for the ID that it holds, and only once.

// cancelledAs precedes the outcome in the signature of a cancelled job.
const cancelledAs = "cancelled: "

// lastAsk is how long the cancel of an ID that was given up waits in doubt. It lets other coordinators look too.
const lastAsk = 250 * time.Millisecond

// worker is one call's view of a job.
type worker struct {
	client   *Client
	store    JobStore
	job      Job
	patience time.Duration
	digest   [sha256.Size]byte
	stored   RequestID // as the store last showed it
	request  Request   // with the ID that this stands for
	givenUp  bool
	end      Cancellation // once the store shows one
}

// takeUp checks the job, and then stores a first request ID for it unless it has one.
func (c *Client) takeUp(ctx context.Context, store JobStore, job Job, patience time.Duration) (*worker, error) {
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
	w := &worker{client: c, store: store, job: job, patience: patience, request: r}
	w.digest = sha256.Sum256(slices.Concat(r.Key[:], []byte{byte(len(r.Path))}, []byte(r.Path), r.Message))
	padded := ident.Padded(job.ID)
	id := blankID
	if !padded {
		// Half the time is kept for the store, which can answer for a finished job with no cluster.
		deadline, _ := ctx.Deadline()
		half, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
		if made, err := w.makeID(half, noneSigned); err == nil {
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
	return w, w.newID(ctx, noneSigned)
}

func (w *worker) makeID(ctx context.Context, earlier history) (RequestID, error) {
	return w.client.NewRequestID(ctx, jobName(w.job.ID, earlier, time.Now()))
}

func (w *worker) newID(ctx context.Context, earlier history) error {
	id, err := w.makeID(ctx, earlier)
	if err != nil {
		return err
	}
	return w.swap(ctx, id, nil)
}

// swap offers the store a new ID or an end for the job, and takes up whatever it then holds.
func (w *worker) swap(ctx context.Context, id RequestID, end []byte) error {
	state, err := w.store.Swap(ctx, w.job.ID, w.stored, JobState{Digest: w.digest, RequestID: id, Signature: end})
	if err != nil {
		return fmt.Errorf("storing job %q: %w", w.job.ID, err)
	}
	w.stored = state.RequestID
	w.request.ID, w.givenUp = readStoredID(state.RequestID)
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

// sign takes one step towards the job's signature.
func (w *worker) sign(ctx context.Context, backoff time.Duration) (err error) {
	if w.givenUp {
		return w.replace(ctx)
	}
	r := w.request
	if w.job.Approve != nil {
		if r.Approval, err = w.job.Approve(ctx, r); err != nil {
			return fmt.Errorf("approving job %q: %w", w.job.ID, err)
		}
	}
	var signature []byte
	err = awaitDoubt(ctx, w.patience, w.age(), func(ctx context.Context, onDoubt func()) (err error) {
		signature, err = w.client.sign(ctx, r, onDoubt)
		return err
	})
	switch {
	case err == nil:
		return w.swap(ctx, r.ID, signature)
	case errors.Is(err, errPatienceOver):
		return w.swap(ctx, markGivenUp(r.ID), nil)
	case errors.Is(err, ErrCancelled): // by a worker that has yet to store that, and may have died
		return w.cancel(ctx)
	case !errors.Is(err, ErrOutcomeUnknown):
		return err
	}
	// No party has a seat for the ID, so there is nothing to cancel. A closed stamp takes a moment to be replaced.
	select {
	case <-time.After(backoff):
		return w.newID(ctx, unproved)
	case <-ctx.Done():
		return line.Retry("job "+w.job.ID, ctx.Err())
	}
}

// replace cancels an ID that was given up, and stores its signature or else a new ID.
func (w *worker) replace(ctx context.Context) error {
	end, err := w.cancelID(ctx, min(w.patience, lastAsk))
	switch {
	case err != nil:
		return err
	case end.Outcome == Signed:
		return w.swap(ctx, w.request.ID, end.Signature)
	case end.Outcome == NeverSigned:
		return w.newID(ctx, noneSigned)
	}
	return w.newID(ctx, unproved)
}

// cancel cancels the job's ID, and stores the outcome unless another worker has changed the job meanwhile.
func (w *worker) cancel(ctx context.Context) error {
	end, err := w.cancelID(ctx, w.patience)
	switch {
	case err != nil:
		return err
	case end.Outcome == Signed:
		return w.swap(ctx, w.request.ID, end.Signature)
	}
	return w.swap(ctx, w.request.ID, []byte(cancelledAs+end.Outcome))
}

// cancelID cancels the job's ID, and returns what is then known of all the IDs that the job has had.
func (w *worker) cancelID(ctx context.Context, patience time.Duration) (end Cancellation, err error) {
	err = awaitDoubt(ctx, patience, w.age(), func(ctx context.Context, onDoubt func()) (err error) {
		end, err = w.client.cancel(ctx, w.request, onDoubt)
		return err
	})
	switch {
	case errors.Is(err, errPatienceOver): // a cancel is in doubt only once every lane has a party that refuses the ID
		return Cancellation{Outcome: OutcomeUnknown}, nil
	case end.Outcome == NeverSigned && historyOf(w.job.ID, w.request.ID) != noneSigned:
		return Cancellation{Outcome: OutcomeUnknown}, nil
	}
	return end, err
}

func (w *worker) age() time.Duration { return ageOf(w.job.ID, w.request.ID, time.Now()) }
