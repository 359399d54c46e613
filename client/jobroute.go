package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/caller"
	"keelway.example/oncesig/internal/caller/line"
)

// hedgeAfter is the least wait for one gateway before a job goes to the next too.
const hedgeAfter = 120 * time.Millisecond

// returnEvery is how often one job begins at the best gateway for request IDs, in case that serves jobs again.
const returnEvery = 5 * time.Second

// jobRoute chooses the gateways for jobs. Their grades do not suffice, since one that has lost its database still signs request IDs.
type jobRoute struct {
	favourite atomic.Pointer[int]       // the gateway that answered last
	triedBest atomic.Pointer[time.Time] // is set before there is a favourite
	usual     atomic.Int64              // how long answers have lately taken
	purse     caller.Purse
}

// jobTry is how a try ended.
type jobTry[Reply any] struct {
	link  int
	took  time.Duration
	paid  bool
	reply *Reply
	err   error
}

// next returns the best gateway that is not among some, or -1.
func (r *jobRoute) next(links, but []int) int {
	links = slices.DeleteFunc(links, func(link int) bool { return slices.Contains(but, link) })
	best, favourite := append(links, -1)[0], r.favourite.Load()
	now, then := time.Now(), r.triedBest.Load()
	switch {
	case favourite == nil || *favourite == best || !slices.Contains(links, *favourite):
		if len(but) == 0 {
			r.triedBest.Store(&now)
		}
		return best
	case len(but) == 0 && now.Sub(*then) > returnEvery && r.triedBest.CompareAndSwap(then, &now):
		return best
	}
	return *favourite
}

// answered takes the favourite as it was when the call began. That one's answer is no news, and must not undo a later move.
func (r *jobRoute) answered(favourite *int, link int, took time.Duration, paid bool) {
	if favourite == nil || *favourite != link {
		r.favourite.Store(&link)
	}
	r.usual.Store((4*r.usual.Load() + int64(took)) / 5)
	if paid {
		r.purse.Refund(time.Now())
	}
}

// routeJob returns the first answer to a call about a job, or gives up when ctx ends. A slow try is left running meanwhile.
func routeJob[Reply any](ctx context.Context, c *Client, call func(context.Context, pb.SignerClient) (*Reply, error)) (*Reply, error) {
	r := &c.jobs
	favourite := r.favourite.Load()
	defer r.purse.Begin(time.Now())()
	var tries sync.WaitGroup
	defer tries.Wait() // they read the caller's message
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ends := make(chan jobTry[Reply], len(c.cfg.Coordinators))
	var running, tried []int // the latter in this round
	var last error
	for backoff, begun := minBackoff, false; ctx.Err() == nil; {
		links, change := c.order(0)
		wait := backoff
		if link := r.next(links, tried); link >= 0 && (!begun || r.purse.Pay(time.Now())) {
			end := jobTry[Reply]{link: link, paid: begun}
			tries.Go(func() { ends <- end.run(ctx, c, call) })
			running, tried, begun = append(running, link), append(tried, link), true
			wait, change = max(hedgeAfter, time.Duration(r.usual.Load())*3/2), nil
		} else if err := c.troubleNow(); !errors.Is(err, ErrRetry) {
			return nil, err
		} else if backoff = min(2*backoff, maxBackoff); link < 0 {
			tried = slices.Clone(running)
		}
		select {
		case end := <-ends:
			running = slices.DeleteFunc(running, func(link int) bool { return link == end.link })
			switch {
			case errors.Is(end.err, ErrDenied) || errors.Is(end.err, ErrInvalid): // which may be that gateway's own fault
				if len(running) == 0 || !end.paid {
					return nil, end.err
				}
			case !errors.Is(end.err, ErrRetry):
				r.answered(favourite, end.link, end.took, end.paid)
				return end.reply, end.err
			case last == nil || !expired(ctx) && !errors.Is(end.err, errAbandoned):
				last = end.err
			}
		case <-change:
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	if last == nil && len(running) > 0 {
		last = (<-ends).err
	}
	return nil, line.GaveUp(ctx.Err(), cmp.Or(last, c.troubleNow()))
}

func (t jobTry[Reply]) run(ctx context.Context, c *Client, call func(context.Context, pb.SignerClient) (*Reply, error)) jobTry[Reply] {
	sent := time.Now()
	t.err = c.try(ctx, t.link, readTry, func(ctx context.Context, api pb.SignerClient) (err error) {
		t.reply, err = call(ctx, api)
		return err
	})
	t.took = time.Since(sent)
	return t
}
