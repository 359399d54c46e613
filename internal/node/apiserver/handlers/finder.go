package handlers

import (
	"context"
	"sync"

	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/protocol/service"
)

// questionsAtOnce is for each caller. Further labels wait, and then go in one question.
const questionsAtOnce = 16

// question asks the parties for some labels, on behalf of one or more calls of one caller.
type question struct {
	pass   *admission.Pass // of the first
	wanted service.FindKeys
	index  map[service.FindKey]int

	done  chan struct{} // closed once the rest is set
	found []service.Finding
	err   error
}

// finder puts the questions about labels. However many calls meet an empty cache, it takes few.
type finder struct {
	mu      sync.Mutex
	callers map[*admission.Caller]*asking
}

type asking struct {
	underway int
	next     *question // that waits
}

// seek returns a question that has all of up to service.MaxFinds names. Its answer fills the cache, even if no call waits for it.
func (a *API) seek(p *admission.Pass, names ...service.FindKey) *question {
	f := &a.finder
	f.mu.Lock()
	defer f.mu.Unlock()
	s := f.callers[p.Caller]
	if s == nil {
		if s = new(asking); f.callers == nil {
			f.callers = map[*admission.Caller]*asking{}
		}
		f.callers[p.Caller] = s
	}
	if s.next != nil && len(s.next.wanted.Names)+len(names) > service.MaxFinds {
		a.askNext(s)
	}
	if s.next == nil {
		s.next = &question{pass: p, index: map[service.FindKey]int{}, done: make(chan struct{})}
	}
	q := s.next
	for _, name := range names {
		if _, asked := q.index[name]; !asked {
			q.index[name], q.wanted.Names = len(q.wanted.Names), append(q.wanted.Names, name)
		}
	}
	if s.underway < questionsAtOnce {
		a.askNext(s)
	}
	return q
}

// askNext is called with the finder's lock held.
func (a *API) askNext(s *asking) {
	q := s.next
	s.next, s.underway = nil, s.underway+1
	a.crew.Go(func() {
		ctx, cancel := context.WithTimeout(q.pass.Into(context.Background()), 2*labelWait) // the desk answers sooner, unless it has stopped
		defer cancel()
		q.found, q.err = askPaid(ctx, a, q.wanted, nil, (&onBehalf{a, q.pass.Client, q.pass.Tagger}).findToSign)
		var keys []service.KeyInfo
		for _, one := range q.found {
			if one.Refusal == nil {
				keys = append(keys, one.Key)
			}
		}
		q.pass.Labels.Add(keys...)
		close(q.done)

		a.finder.mu.Lock()
		defer a.finder.mu.Unlock()
		if s.underway--; s.next != nil {
			a.askNext(s)
		} else if s.underway == 0 {
			delete(a.finder.callers, q.pass.Caller)
		}
	})
}
