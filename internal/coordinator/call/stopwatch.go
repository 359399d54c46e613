package call

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/protocol/service"
)

// stageOf is what a caller is told of the time in each state.
var stageOf = [...]service.Stage{
	queued: service.Queued, flying: service.Signing, asking: service.Asking, resting: service.Asking,
	proposing: service.Voting, storing: service.Syncing, locating: service.Syncing,
}

// stopwatch divides a request's time among its states.
type stopwatch struct {
	table   *Table
	lapped  time.Duration  // the request's age when its state began
	longest time.Duration  // of its waits for the parties
	members ident.PartySet // of its latest batch
}

// lap counts the time in the request's present state, which is about to give way to another. Nothing is counted after the answer.
func (r *Request) lap(next state) {
	spent, stage := r.Age(r.table.Host.Now())-r.lapped, stageOf[r.state]
	if r.state == flying && next == queued {
		stage = service.Hedged
	}
	r.lapped += spent
	r.Call.Times.Add(stage, spent)
	if r.state != queued && r.members != 0 && spent > max(r.longest, timing.Silence/2) {
		r.longest, r.Call.Times.Slowest = spent, r.table.Judge.Slowest(r.members)
	}
}
