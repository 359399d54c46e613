package handlers

import (
	"sync"

	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
)

// What jobs cost of their caller's share, in bytes.
const (
	jobCost     = 3 * itemCost // its task, its call, its reply and its part of a transaction
	jobCallCost = 16 << 10     // the stacks of a call's goroutines
)

// jobRoom keeps all jobs to half of the room for calls. They pile up while
// their store is slow, and would otherwise leave none for request IDs.
type jobRoom struct {
	mu   sync.Mutex
	pool admit.Pool
}

// enter charges a call for its jobs. Unless it refuses, leave must be called.
func (r *jobRoom) enter(p *admission.Pass, jobs, stacks int) (leave func(), _ *refusal.Refusal) {
	cost := stacks + jobs*jobCost
	whole := cost + p.Held() + 2*p.Unread() // input may have only half as much room
	r.mu.Lock()
	r.pool.Size = p.WorkingRoom() / 2
	taken := r.pool.Take(p.Client, whole)
	r.mu.Unlock()
	if !taken {
		return nil, p.Count(refusal.New(service.Retry, "this caller has too many jobs under way at this gateway"), jobs)
	}
	leave = func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.pool.Give(p.Client, whole)
	}
	if no := p.Work(cost); no != nil {
		leave()
		return nil, no
	}
	return leave, nil
}
