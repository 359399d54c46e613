package handlers

import (
	"sync/atomic"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/credential"
)

// order is some requests that are answered together.
type order struct {
	op       service.Op
	garbled  bool // some were not read as they were sent
	ins      []*pb.Call
	refusals []*refusal.Refusal
	calls    []service.Call
	left     atomic.Int32
	done     func()
}

// Answer implements service.Caller.
func (o *order) Answer(*service.Call) {
	if o.left.Add(-1) == 0 {
		o.done()
	}
}

func (o *order) subject() credential.Subject {
	switch o.op {
	case service.Match:
		return credential.LookupMessage(o.ins[0])
	case service.Cancel:
		return credential.Cancel(o.ins[0])
	}
	return credential.Calls(o.ins...)
}

// submit starts the requests that have no refusal yet, unless all are refused at once.
// It then calls done, which must not block, when the order can be settled.
func (a *API) submit(p *admission.Pass, o *order, done func()) *refusal.Refusal {
	proven := p.Proven
	if no := p.Covers(o.subject); no != nil {
		if proven = false; !o.garbled {
			return no
		}
	}
	o.calls, o.done = make([]service.Call, len(o.ins)), done
	taken := make([]*service.Call, 0, len(o.ins))
	for i, in := range o.ins {
		call := &o.calls[i]
		if o.refusals[i] == nil {
			o.refusals[i] = a.prepare(call, p.Caller, o.op, in)
		}
		if o.refusals[i] == nil {
			call.Caller, call.Unproven, call.Stranger, taken = o, !proven, p.Stranger(), append(taken, call)
		}
	}
	if o.left.Store(int32(len(taken))); len(taken) == 0 {
		done()
	}
	a.intake.add(taken...)
	return nil
}

// settle leaves each request with a signature or a refusal.
func (a *API) settle(p *admission.Pass, o *order) {
	for i := range o.calls {
		if o.refusals[i] == nil {
			p.Answered(requestOf(&o.calls[i]), o.calls[i].Refusal == nil)
		}
		switch {
		case o.refusals[i] != nil:
			_ = p.Count(o.refusals[i], 1)
		case o.calls[i].Refusal == nil:
			p.Served()
			p.GotSignature()
			continue
		default:
			o.refusals[i] = refusal.Of(refusalOf(&o.calls[i]))
			o.refusals[i].Body.RequestId = o.ins[i].RequestId
		}
		a.refusals.note(p.Caller, &o.calls[i], o.ins[i].RequestId, o.refusals[i].Body)
	}
}

// serve submits an order, waits, and settles it.
func (a *API) serve(p *admission.Pass, o *order) *refusal.Refusal {
	done := make(chan struct{})
	if no := a.submit(p, o, func() { close(done) }); no != nil {
		return no
	}
	<-done
	a.settle(p, o)
	return nil
}
