package admission

import (
	"context"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
)

const (
	// TurnsAtOnce is how many costly calls of one method a caller has under way.
	TurnsAtOnce = 4
	// turnPatience is how long another waits. One that was refused at once would only come again.
	turnPatience = 400 * time.Millisecond
)

type turnsKey struct {
	share  ident.Client
	method string
	late   bool // for work that goes on after its call's refusal
}

func (p *Pass) turns(method string, late bool) chan struct{} {
	found, _ := p.control.turns.LoadOrStore(turnsKey{p.share(p.Proven), method, late}, make(chan struct{}, TurnsAtOnce))
	return found.(chan struct{})
}

// Turn waits until a costly call may go on, and returns what ends its turn. A share of memory holds
// hundreds of such calls, whose goroutines and questions would keep all signing waiting (rule 33).
func (p *Pass) Turn(method string) (end func(), _ *refusal.Refusal) {
	turns := p.turns(method, false)
	select {
	case turns <- struct{}{}:
		return func() { <-turns }, nil
	case <-time.After(turnPatience):
		return nil, p.Count(refusal.New(service.Retry, tooManyCalls), 1)
	}
}

// Place is where a call holds its turn, if it comes to need one.
type Place struct {
	pass      *Pass
	method    string
	late      chan struct{} // the turns for work that goes on
	end       func()
	workEnded <-chan struct{}
}

type placeKey struct{}

// WithPlace gives a call a place, which it must Leave.
func WithPlace(ctx context.Context, method string) (context.Context, *Place) {
	place := &Place{pass: PassOf(ctx), method: method}
	return context.WithValue(ctx, placeKey{}, place), place
}

// Await waits for a turn, unless the call has one.
func (p *Place) Await() (no *refusal.Refusal) {
	if p.end != nil {
		return nil
	}
	p.late = p.pass.turns(p.method, true)
	if p.end, no = p.pass.Turn(p.method); no != nil {
		return no
	}
	return p.pass.Lapsed()
}

// KeepTurn has a call's turn last until its work has ended.
func KeepTurn(ctx context.Context, workEnded <-chan struct{}) {
	if place, ok := ctx.Value(placeKey{}).(*Place); ok {
		place.workEnded = workEnded
	}
}

// Leave ends the turn. Work that goes on keeps it until it can swap it for a late one, which lets its repeat in.
func (p *Place) Leave() {
	switch {
	case p.end == nil:
	case p.workEnded == nil:
		p.end()
	default:
		go func() {
			select {
			case <-p.workEnded:
				p.end()
			case p.late <- struct{}{}:
				p.end()
				<-p.workEnded
				<-p.late
			}
		}()
	}
}
