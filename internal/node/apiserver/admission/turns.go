package admission

import (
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
}

// Turn waits until a costly call may go on, and returns what ends its turn. A share of memory holds
// hundreds of such calls, whose goroutines and questions would keep all signing waiting (rule 33).
func (p *Pass) Turn(method string) (end func(), _ *refusal.Refusal) {
	found, _ := p.control.turns.LoadOrStore(turnsKey{p.share(p.Proven), method}, make(chan struct{}, TurnsAtOnce))
	turns := found.(chan struct{})
	select {
	case turns <- struct{}{}:
		return func() { <-turns }, nil
	case <-time.After(turnPatience):
		return nil, p.Count(refusal.New(service.Retry, tooManyCalls), 1)
	}
}
