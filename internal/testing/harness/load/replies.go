package load

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"runtime"
	"slices"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/testing/rig"
)

func (d *Driver) receive(l *line, answer *client.Answer, at time.Duration) {
	a := l.pending[answer.Ref]
	l.target.hear(at)
	if l.heard = at; a == nil {
		d.record.violation(workload.Valid).add(false, "%v answered a call that was not open", l.target.Name)
		return
	}
	a.target.owed--
	if delete(l.pending, answer.Ref); l.abandoned && l.link != nil && len(l.pending) == 0 {
		d.hangUp(l.link)
	}
	if a.target.API == workload.SDK {
		d.timeCall(a, at)
	} else {
		d.timeAnswer(a, at)
	}
	if r := a.request; answer.Refusal == nil {
		r.stream.served(a, at)
		r.replies = append(r.replies, reply{from: a.target.Name.Number, retry: a.retry, message: a.message, signature: answer.Signature, arrived: at})
		r.givenAgain = d.encore.begun
		if a.paid {
			d.moves = max(d.moves-1, 0)
		}
		a.noteTry(at, "")
	} else {
		r.refusal = answer.Refusal.Error()
		a.noteTry(at, r.refusal)
		d.record.refuse(answer.Refusal, at)
		r.unknown = r.unknown || answer.Refusal.Code == client.ErrOutcomeUnknown
		r.doubted = r.doubted || answer.Refusal.InDoubt
		if a.retry > 0 && answer.Refusal.Code == client.ErrConflict {
			r.retries[a.retry-1].conflict = min(r.retries[a.retry-1].conflict, at)
		}
		d.refused(a, answer.Refusal)
	}
	d.finish(a.request)
}

// timeAnswer checks answer_ms for an attempt that was answered then, or never.
func (d *Driver) timeAnswer(a *attempt, at time.Duration) {
	limit := d.cfg.Workload.Pass.Answer.Duration()
	if limit == 0 || at-a.sent <= limit || d.cfg.Down(a.target.Name, a.sent, a.sent+limit) {
		return
	}
	outcome := "no answer"
	if at != never {
		outcome = fmt.Sprint("an answer after ", (at - a.sent).Round(time.Millisecond))
	}
	d.record.Late.add(false, "an attempt sent to %v at %.3f s got %s", a.target.Name, a.sent.Seconds(), outcome)
}

// timeCall counts an SDK's call that outlasted answer_ms. Its attempts are its tries, and it
// may go on making them until its timeout. Only a call that outlasts that too is late itself.
func (d *Driver) timeCall(a *attempt, at time.Duration) {
	limit := d.cfg.Workload.Pass.Answer.Duration()
	if limit == 0 || at-a.sent <= limit {
		return
	}
	if d.record.LongCalls++; at-a.sent > max(limit, client.DefaultTimeout+limit/4) {
		d.timeAnswer(a, at)
	}
}

// timeTry checks answer_ms for one of an SDK's tries, as for any other attempt.
func (d *Driver) timeTry(l *line, try *client.Try, at time.Duration) {
	a := &attempt{sent: try.Began.Sub(d.start), target: l.target}
	if i := slices.IndexFunc(d.targets, func(t *target) bool { return t.URL == try.Coordinator }); i >= 0 {
		a.target = d.targets[i]
		d.record.Attempts++
	}
	noted := Try{Coordinator: a.target.Number, Began: a.sent, Ended: at}
	if try.Err != nil {
		noted.Failure = try.Err.Error()
		d.encore.trouble(try.ID)
		d.record.reason("a try got "+noted.Failure, Reason{1, at.Seconds(), at.Seconds()})
	}
	if try.Coordinator != "" {
		d.noteSDKTry(try.ID, noted)
	}
	switch {
	case try.Answered || try.Coordinator == "":
	case at-a.sent > d.cfg.Workload.Pass.Answer.Duration():
		at = never
	case !d.cfg.Outside && !d.cfg.Down(a.target.Name, a.sent-sdkIdle, at) && d.stopped.Err() == nil:
		at = never // its connection broke for no reason
	}
	d.timeAnswer(a, at)
}

// finish closes one of a request's attempts. After the last it leaves the request to be judged.
func (d *Driver) finish(r *request) {
	if r.open--; r.open > 0 || d.takes(r) || d.noteLoss(r) {
		return
	}
	d.open--
	d.noteMiss(r)
	d.docket.add(&ended{
		id: string(r.id), stream: r.stream.index, key: r.key, first: cmp.Or(r.first, r.stream.homes[r.session].target).Name.Number,
		due: r.due, changed: r.changed, unknown: r.unknown, doubted: r.doubted, replies: r.replies, retries: r.retries,
	})
}

// timeVerify measures crypto/ed25519.Verify, in microseconds of its thread's
// CPU time, at intervals while the load runs.
func timeVerify(ctx context.Context, start time.Time, length time.Duration) (micros []float64) {
	const samples, batch = 100, 32
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public, message := ed25519.PublicKey(private[ed25519.SeedSize:]), make([]byte, 250)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for i := range samples {
		select {
		case <-time.After(time.Until(start.Add(length * time.Duration(i+1) / samples))):
		case <-ctx.Done():
			return micros
		}
		message[0] = byte(i)
		signature := ed25519.Sign(private, message)
		ed25519.Verify(public, message, signature) // warms the caches
		before := rig.ThreadTime()
		for range batch {
			ed25519.Verify(public, message, signature)
		}
		micros = append(micros, (rig.ThreadTime()-before).Seconds()*1e6/batch)
	}
	return micros
}
