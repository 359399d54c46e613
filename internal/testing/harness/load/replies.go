package load

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"runtime"
	"slices"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/testing/harness/solver"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/testing/rig"
)

// reply is a signature that has yet to be verified.
type reply struct {
	attempt   *attempt
	signature []byte
	arrived   time.Duration
	valid     bool
}

func (d *Driver) receive(l *line, answers []client.Answer) {
	if len(answers) == 0 {
		return
	}
	arrived := time.Now()
	replies := make([]reply, 0, len(answers))
	d.mu.Lock()
	at := arrived.Sub(d.start)
	l.heard = at
	for i := range answers {
		answer := &answers[i]
		a := l.pending[answer.Ref]
		if a == nil {
			d.record.violation(workload.Valid).add(false, "%v answered a call that was not open", l.target.Name)
			continue
		}
		delete(l.pending, answer.Ref)
		d.timeAnswer(a, at)
		if answer.Refusal == nil {
			a.request.replied = true
			replies = append(replies, reply{attempt: a, signature: answer.Signature, arrived: at})
			continue
		}
		d.record.refuse(answer.Refusal, at)
		a.request.unknown = a.request.unknown || answer.Refusal.Code == client.ErrOutcomeUnknown
		d.finish(a.request)
	}
	d.mu.Unlock()
	for some := range slices.Chunk(replies, 64) {
		d.replies <- some
	}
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

func (d *Driver) verify() {
	for replies := range d.replies {
		for i := range replies {
			r := &replies[i]
			signer := solver.Child(ident.Key(d.cfg.Keys[r.attempt.request.key]), r.attempt.request.path())
			r.valid = ed25519.Verify(signer[:], r.attempt.message, r.signature)
		}
		d.mu.Lock()
		for i := range replies {
			d.accept(&replies[i])
		}
		d.mu.Unlock()
	}
}

func (d *Driver) accept(reply *reply) {
	r := reply.attempt.request
	var signature [64]byte
	copy(signature[:], reply.signature)
	if r.firstReply == never {
		r.signature = signature
	}
	r.firstReply, r.differs = min(r.firstReply, reply.arrived), r.differs || r.signature != signature
	if d.record.Verified++; reply.valid {
		r.signedAt = min(r.signedAt, reply.arrived)
	} else {
		d.record.violation(workload.Valid).add(d.cfg.Workload.Pass.Waives(workload.Valid, reply.arrived),
			"%v gave an invalid signature for %s at %.3f s", reply.attempt.target.Name, r.id, reply.arrived.Seconds())
	}
	d.finish(r)
}

// finish closes one of a request's attempts. After the last it judges the request.
func (d *Driver) finish(r *request) {
	if r.open--; r.open > 0 {
		return
	}
	d.open--
	pass, record := &d.cfg.Workload.Pass, d.record
	if r.differs {
		record.violation(workload.OneSignature).add(pass.Waives(workload.OneSignature, r.firstReply),
			"%s got different signatures, the first at %.3f s", r.id, r.firstReply.Seconds())
	}
	record.Requests++
	if r.signedAt != never {
		record.sign(r.signedAt)
	} else if r.unknown && !r.changed {
		record.OutcomeUnknown++
	}
	if r.changed {
		return
	}
	inTime := r.signedAt-r.due <= record.Within
	record.judge(r.stream.index, r.due, r.signedAt, inTime)
	if r.first == nil {
		r.first = r.stream.homes[r.session].target
	}
	for i, window := range pass.Serve {
		if window.Takes(r.due, r.first.Name, r.stream.spec.Client) {
			record.Windows[i].add(inTime)
		}
	}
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
