package transit

import (
	"net/http"
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
)

const (
	// lightBody is the most that is decoded without a turn.
	lightBody = 4 << 10
	// A call waits for two turns at most, and is to be answered within a second.
	turnPatience = 400 * time.Millisecond
)

// Turn lets one client's calls compute one at a time. Each call has a goroutine of
// its own, so a crowd of them would otherwise take the cores from everyone's signing (rule 33).
type Turn chan struct{}

// Turns has a Turn for each client that has had a token.
type Turns struct{ clients sync.Map }

// Of returns a client's Turn.
func (t *Turns) Of(client ident.Client) Turn {
	turn, _ := t.clients.LoadOrStore(client, make(Turn, 1))
	return turn.(Turn)
}

var errNoTurn = &failure{http.StatusServiceUnavailable, "retry: this client has too many large calls under way at this gateway"}

// run does work that never waits. Work that is heavy first waits for the turn.
func (t Turn) run(heavy bool, work func() error) error {
	if heavy {
		select {
		case t <- struct{}{}:
			defer func() { <-t }()
		case <-time.After(turnPatience):
			return errNoTurn
		}
	}
	return work()
}

// parse does the work of reading the request's body.
func (r *Request) parse(work func() error) error { return r.Turn.run(len(r.Body) > lightBody, work) }
