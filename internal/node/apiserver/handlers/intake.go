package handlers

import (
	"slices"
	"sync"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/paced"
	"keelway.example/oncesig/internal/protocol/service"
)

// intake gathers what a burst of connections brings, for one step of the coordinator.
type intake struct {
	signer service.Signer
	crew   *paced.Crew

	mu        sync.Mutex
	due       bool // a delivery will take what is added now
	calls     []*service.Call
	concluded map[ident.Client]*conclusions

	delivering sync.RWMutex // read-locked by each delivery
}

type conclusions struct{ taken, abandoned []ident.Try }

// add does not keep the slice.
func (in *intake) add(calls ...*service.Call) {
	if len(calls) == 0 {
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.calls = append(in.calls, calls...)
	in.plan()
}

func (in *intake) conclude(client ident.Client, taken, abandoned []*pb.Try) {
	if len(taken)+len(abandoned) == 0 {
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.concluded == nil {
		in.concluded = map[ident.Client]*conclusions{}
	}
	if in.concluded[client] == nil {
		in.concluded[client] = new(conclusions)
	}
	c := in.concluded[client]
	c.taken, c.abandoned = appendTries(c.taken, taken), appendTries(c.abandoned, abandoned)
	in.plan()
}

func appendTries(to []ident.Try, tries []*pb.Try) []ident.Try {
	to = slices.Grow(to, len(tries))
	for _, try := range tries {
		to = append(to, ident.Try{Call: try.CallId, Number: try.Number})
	}
	return to
}

func (in *intake) plan() {
	if !in.due {
		// This queues behind the rest of the burst. A delivery waits for the coordinator's turn.
		in.due = true
		in.crew.Add(func() { in.crew.Go(in.deliver) })
	}
}

// deliver submits first, since a call may be abandoned in the burst that brought it.
func (in *intake) deliver() {
	in.delivering.RLock()
	defer in.delivering.RUnlock()
	in.mu.Lock()
	calls, concluded := in.calls, in.concluded
	in.due, in.calls, in.concluded = false, make([]*service.Call, 0, len(calls)), nil
	in.mu.Unlock()
	if len(calls) > 0 {
		in.signer.Submit(calls)
	}
	for client, c := range concluded {
		in.signer.Conclude(client, c.taken, c.abandoned)
	}
}

// drain returns once the signer has all that was added before.
func (in *intake) drain() {
	in.deliver()
	in.delivering.Lock()
	defer in.delivering.Unlock()
}
