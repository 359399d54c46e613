package client

import (
	"context"
	"errors"
	"time"
)

// doubt is what one call has heard of its ID being in doubt.
type doubt struct {
	latest  *Refusal
	onFirst func() // may be nil, and must not block
}

// note takes the error of a try.
func (d *doubt) note(err error) {
	refusal, _ := errors.AsType[*Refusal](err)
	if refusal == nil || !refusal.InDoubt {
		return
	}
	if d.latest == nil && d.onFirst != nil {
		d.onFirst()
	}
	d.latest = refusal
}

// explain marks the ErrRetry of a call that has met doubt. A later try may have
// failed in a way that says less, and must not hide the doubt from the caller.
func (d *doubt) explain(err error) error {
	refusal, _ := errors.AsType[*Refusal](err)
	if d.latest == nil || refusal == nil || refusal.Code != ErrRetry {
		return err
	}
	marked := *refusal
	marked.Message = d.latest.Message
	marked.InDoubt = true
	marked.Unheard = d.latest.Unheard
	return &marked
}

// errPatienceOver is the end of a call that awaitDoubt has cut short.
var errPatienceOver = errors.New("the request ID has been in doubt for too long")

// awaitDoubt makes a call about an ID that has the given age, and ends it with errPatienceOver
// if the ID stays in doubt. A call that meets no doubt is never cut short. ctx has a deadline.
func awaitDoubt(ctx context.Context, patience, age time.Duration, call func(ctx context.Context, onDoubt func()) error) error {
	began := time.Now()
	deadline, _ := ctx.Deadline()
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	var timer *time.Timer
	err := call(waiting, func() {
		timer = time.AfterFunc(doubtWait(patience, age+time.Since(began), time.Until(deadline)), stop)
	})
	if timer != nil && !timer.Stop() && errors.Is(err, ErrInDoubt) && !expired(ctx) {
		return errPatienceOver
	}
	return err
}

// doubtWait is how long a call waits from the first word of doubt. That is the whole patience, if the call
// has the time. A shorter call cannot know how long others have waited, so it counts from when the ID was
// made. If that time has passed, it still waits for half of its own, and keeps the rest for a new ID.
func doubtWait(patience, age, timeLeft time.Duration) time.Duration {
	return min(patience, max(patience-age, timeLeft/2))
}
