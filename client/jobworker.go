package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller/job"
	"keelway.example/oncesig/internal/caller/line"
	"keelway.example/oncesig/internal/protocol/service"
)

// lastAsk is how long the cancel of an ID that was given up waits in doubt. It lets other coordinators look too.
const lastAsk = 250 * time.Millisecond

// worker does the I/O of one job.Worker, which decides every step.
type worker struct {
	job.Worker
	client   *Client
	store    JobStore
	job      Job
	request  Request // with the ID that the store last showed
	patience time.Duration
	backoff  time.Duration
	allowed  bool // the parties have just answered its request to sign
}

// request is what the job asks for, with no ID.
func (j *Job) request() (Request, error) {
	r := Request{Key: j.Key, Message: j.Message}
	if j.Path != nil {
		r.Path = pb.Label(*j.Path)
		if no := checkPath(r.Path); no != nil {
			return r, no
		}
	}
	if no := r.check(); no != nil {
		return r, no
	}
	return r, nil
}

// runJob takes a job to its end.
func (c *Client) runJob(ctx context.Context, goal job.Goal, store JobStore, j Job, patience time.Duration) (Cancellation, error) {
	if len(j.ID) > MaxJobID || ident.CheckName(j.ID) != nil {
		return Cancellation{}, invalid("job", fmt.Errorf("an ID is 1 to %d bytes of UTF-8 text without control characters", MaxJobID))
	}
	r, err := j.request()
	if err != nil {
		return Cancellation{}, err
	}
	if no := c.cfg.Curve.checkPath(r.Path); j.Path != nil && no != nil {
		return Cancellation{}, no
	}
	w := &worker{client: c, store: store, job: j, request: r, patience: patience, backoff: minBackoff}
	w.Worker = job.NewWorker(goal, j.ID, &job.Content{Binding: c.cfg.Curve.binding(), Key: ident.Key(r.Key), Path: r.Path, Message: r.Message})
	for err == nil {
		switch w.Step() {
		case job.MakeID:
			err = w.makeID(ctx)
		case job.Store:
			err = w.swap(ctx)
		case job.Sign:
			err = w.sign(ctx)
		case job.Cancel:
			err = w.cancel(ctx)
		case job.Done:
			end := endOf(w.State())
			if goal == job.ToSign && end.Outcome == Signed && !w.allowed {
				err = c.maySign(ctx, service.GetKey{ID: ident.Key(r.Key), Path: r.Path})
			}
			if err == nil {
				return end, nil
			}
		}
	}
	return Cancellation{}, err
}

// firstHalf is half of the time that a context has left.
func firstHalf(ctx context.Context) (context.Context, context.CancelFunc) {
	deadline, _ := ctx.Deadline()
	return context.WithTimeout(ctx, time.Until(deadline)/2)
}

func endOf(state *job.State) Cancellation {
	if state.Cancelled() {
		return Cancellation{Outcome: Outcome(state.Outcome())}
	}
	return Cancellation{Outcome: Signed, Signature: state.End}
}

func (w *worker) makeID(ctx context.Context) error {
	switch {
	case w.ID() == "":
		return w.makeFirstID(ctx)
	case w.ID() == job.BlankID && ident.Padded(w.job.ID): // only a job that an earlier release took up may have such an ID
		return invalid("job", ident.ErrPadded)
	}
	id, err := w.client.NewRequestID(ctx, w.NewName(time.Now()))
	if err == nil {
		w.TakeID(string(id))
	}
	return err
}

// makeFirstID falls back on a blank one, since the store has no plain read, and can answer
// a finished job's cancel with no cluster. It keeps half of the time for that.
func (w *worker) makeFirstID(ctx context.Context) error {
	if ident.Padded(w.job.ID) {
		w.TakeID(job.BlankID)
		return nil
	}
	half, cancel := firstHalf(ctx)
	defer cancel()
	id, err := w.client.NewRequestID(half, w.NewName(time.Now()))
	switch {
	case err == nil:
		w.TakeID(string(id))
	case errors.Is(err, ErrRetry) && ctx.Err() == nil:
		w.TakeID(job.BlankID)
	default:
		return err
	}
	return nil
}

func (w *worker) swap(ctx context.Context) error {
	was, next := w.Write()
	state, err := w.store.Swap(w.client.witness.Into(ctx), w.job.ID, RequestID(was), JobState{Digest: next.Digest, RequestID: RequestID(next.ID), Signature: next.End})
	if err != nil {
		return fmt.Errorf("storing job %q: %w", w.job.ID, err)
	}
	err = w.Stored(job.State{Digest: state.Digest, ID: string(state.RequestID), End: state.Signature})
	switch {
	case errors.Is(err, job.ErrConflict):
		return &Refusal{Code: ErrConflict, Message: fmt.Sprintf("job %q: %v", w.job.ID, err)}
	case err != nil:
		return fmt.Errorf("job %q: %w", w.job.ID, err)
	}
	w.request.ID = RequestID(w.ID())
	return nil
}

func (w *worker) sign(ctx context.Context) (err error) {
	r := w.request
	if w.job.Approve != nil {
		r.Approval, err = w.job.Approve(ctx, r)
		if err != nil {
			return fmt.Errorf("approving job %q: %w", w.job.ID, err)
		}
	}
	var signature []byte
	err = awaitDoubt(ctx, w.patience, w.Age(time.Now()), func(ctx context.Context, onDoubt func()) (err error) {
		signature, err = w.client.sign(ctx, r, onDoubt)
		return err
	})
	switch {
	case err == nil:
		w.allowed = true
		w.Heard(job.HasSignature, signature)
	case errors.Is(err, errPatienceOver):
		w.Heard(job.InDoubt, nil)
	case errors.Is(err, ErrCancelled):
		w.Heard(job.HasNone, nil)
	case errors.Is(err, ErrOutcomeUnknown):
		w.Heard(job.Forgotten, nil)
		return w.pause(ctx)
	default:
		return err
	}
	return nil
}

// pause gives a closed stamp a moment to be replaced.
func (w *worker) pause(ctx context.Context) error {
	select {
	case <-time.After(w.backoff):
		w.backoff = min(2*w.backoff, maxBackoff)
		return nil
	case <-ctx.Done():
		return line.Retry("job "+w.job.ID, ctx.Err())
	}
}

func (w *worker) cancel(ctx context.Context) error {
	patience := w.patience
	if w.Replacing() {
		patience = min(patience, lastAsk)
	}
	var end Cancellation
	err := awaitDoubt(ctx, patience, w.Age(time.Now()), func(ctx context.Context, onDoubt func()) (err error) {
		end, err = w.client.cancel(ctx, w.request, onDoubt)
		return err
	})
	switch {
	case errors.Is(err, errPatienceOver):
		w.Heard(job.InDoubt, nil)
	case err != nil:
		return err
	case end.Outcome == Signed:
		w.Heard(job.HasSignature, end.Signature)
	case end.Outcome == NeverSigned:
		w.Heard(job.HasNone, nil)
	default:
		w.Heard(job.Forgotten, nil)
	}
	return nil
}
