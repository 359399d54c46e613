package handlers

import (
	"slices"
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/node/paced"
	"keelway.example/oncesig/internal/protocol/service"
)

// Reading calls can take all the CPU that a process gets, so that its steps fall behind. While at least
// backlogFrom calls wait for theirs, and some have for backlogWait, more are refused without one (rule 15).
// That spares a client that has at most half an even share of them.
const (
	backlogFrom, backlogWait = 512, 250 * time.Millisecond
	maxBacklog               = 1 << 20
)

var errBacklog = &service.Refusal{Code: service.Retry, Message: "this coordinator is overloaded; send fewer calls, or give it more cores"}

// intake gathers what a burst of connections brings, for one step of the coordinator.
type intake struct {
	signer  service.Signer
	crew    *paced.Crew
	refused *service.Tally

	mu    sync.Mutex
	due   bool // a delivery will take what is added now
	calls []*service.Call
	// The first call of each delivery that waits for its step, oldest first, and how many calls those have.
	firsts  []*service.Call
	backlog admit.Pool

	delivering sync.RWMutex // read-locked by each delivery
}

// add takes some calls of one caller. It does not keep the slice.
func (in *intake) add(calls ...*service.Call) {
	if len(calls) == 0 || in.queue(calls) {
		return
	}
	for _, call := range calls {
		if call.Refusal = errBacklog; !call.Stranger {
			in.refused.Add(errBacklog.Code, 1)
		}
		call.Caller.Answer(call)
	}
}

// queue starts the calls' time, and reports whether there is room for them.
func (in *intake) queue(calls []*service.Call) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	now := time.Now()
	for _, call := range calls {
		call.Arrived = now
	}
	who, b := shareOf(calls[0]), &in.backlog
	behind := b.Used() >= backlogFrom && now.Sub(in.firsts[0].Arrived) > backlogWait
	if behind && b.Held(who) > b.Used()/b.Holders()/2 || !b.Take(who, len(calls)) {
		return false
	}
	if len(in.calls) == 0 {
		in.firsts = append(in.firsts, calls[0])
	}
	in.calls = append(in.calls, calls...)
	in.plan()
	return true
}

func (in *intake) plan() {
	if !in.due {
		// This queues behind the rest of the burst. A delivery waits for the coordinator's turn.
		in.due = true
		in.crew.Add(func() { in.crew.Go(in.deliver) })
	}
}

func (in *intake) deliver() {
	in.delivering.RLock()
	defer in.delivering.RUnlock()
	in.mu.Lock()
	calls := in.calls
	in.due, in.calls = false, make([]*service.Call, 0, len(calls))
	in.mu.Unlock()
	if len(calls) > 0 {
		in.submit(calls)
	}
}

func (in *intake) submit(calls []*service.Call) {
	in.signer.Submit(calls)
	in.mu.Lock()
	defer in.mu.Unlock()
	i := slices.Index(in.firsts, calls[0])
	in.firsts = slices.Delete(in.firsts, i, i+1)
	for len(calls) > 0 {
		who, run := shareOf(calls[0]), 1
		for run < len(calls) && shareOf(calls[run]) == who {
			run++
		}
		in.backlog.Give(who, run)
		calls = calls[run:]
	}
}

func shareOf(call *service.Call) ident.Client {
	if call.Stranger {
		return admit.Strangers
	}
	return call.Client
}

// drain returns once the signer has all that was added before.
func (in *intake) drain() {
	in.deliver()
	in.delivering.Lock()
	defer in.delivering.Unlock()
}
