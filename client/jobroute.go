package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/caller"
	"keelway.example/oncesig/internal/caller/line"
)

// Jobs follow the same rule as the packages do. docs/use/request-ids.md has it, and packages/routes.json its cases.
const (
	// hedgeAfter is the least wait for one gateway before a job goes to the next too.
	hedgeAfter = 120 * time.Millisecond
	// repeatRoom bounds the bytes of the repeats under way. On a thin uplink, more could keep any copy from arriving.
	repeatRoom = 600_000
	// A try has timePerByte more for its bytes, which may share that uplink with many others.
	timePerByte = time.Second / 4000
	// returnEvery is how often one job begins at a gateway that ranks before the favourite, in case that serves again.
	returnEvery = 5 * time.Second
)

// jobRoute chooses the gateways for jobs. Their grades do not suffice, since one that has lost its database still signs request IDs.
// It needs the lock.
type jobRoute struct {
	favourite int // the gateway that served last
	returns   int
	returnAt  time.Time
	usual     time.Duration // how long answers have lately taken
	repeated  int           // bytes
}

// jobOrder ranks the gateways that are not down. One that has no connection keeps its place on the list.
func (c *Client) jobOrder() (links []int, change <-chan struct{}) {
	c.lock()
	defer c.unlock()
	for grade := caller.Sound; grade > caller.Down && !c.closed; grade-- {
		for i := range c.cfg.Coordinators {
			if has := c.machine.Link(i).Grade; has == grade || has == caller.Opening && grade == caller.Sound {
				links = append(links, i)
			}
		}
	}
	return links, c.change
}

// jobCall is one call's way through the gateways.
type jobCall struct {
	client           *Client
	errand           caller.Errand
	size             int
	first, favourite int
	hedgeAfter       time.Duration

	running, tried []int // the latter in this round
	repeated       int
	misses         misses
}

// beginJob takes the call's time for each gateway, so that all get their turn however slow answers have been.
func (c *Client) beginJob(links []int, size int, share time.Duration) *jobCall {
	c.lock()
	defer c.unlock()
	c.machine.BeginErrand()
	r := &c.jobs
	j := &jobCall{client: c, size: size, first: r.favourite, favourite: r.favourite, misses: misses{}}
	j.hedgeAfter = max(hedgeAfter, min(r.usual*3/2, share))
	if before, now := slices.Index(links, r.favourite), time.Now(); before > 0 && now.After(r.returnAt) {
		j.first = links[r.returns%before]
		r.returns, r.returnAt = r.returns+1, now.Add(returnEvery)
	}
	return j
}

// next returns the gateway whose turn it is, or -1 at the end of a round.
func (j *jobCall) next(links []int) int {
	from := max(slices.Index(links, j.favourite), 0)
	for _, link := range slices.Concat([]int{j.first}, links[from:], links[:from]) {
		if slices.Contains(links, link) && !slices.Contains(j.tried, link) {
			return link
		}
	}
	return -1
}

// pay reports whether the call may have a try after its first. Its own repeats never keep it from another gateway.
func (j *jobCall) pay() bool {
	c, r := j.client, &j.client.jobs
	c.lock()
	defer c.unlock()
	if r.repeated-j.repeated+j.size > repeatRoom || !c.machine.PayErrand() {
		return false
	}
	r.repeated, j.repeated = r.repeated+j.size, j.repeated+j.size
	return true
}

// ended takes the end of a try.
func (j *jobCall) ended(link int, paid bool, err error) {
	now := j.client.lock()
	defer j.client.unlock()
	j.running = slices.DeleteFunc(j.running, func(other int) bool { return other == link })
	if paid {
		j.client.jobs.repeated, j.repeated = j.client.jobs.repeated-j.size, j.repeated-j.size
	} else if errors.Is(err, ErrRetry) && errors.Unwrap(err) == nil {
		j.client.machine.Shed(now, &j.errand, link)
	}
}

func (j *jobCall) served(link int, took time.Duration, paid bool) {
	now, r := j.client.lock(), &j.client.jobs
	defer j.client.unlock()
	if link != j.favourite { // whose own answer is no news, and must not undo a later move
		r.favourite, r.returnAt = link, time.Now().Add(returnEvery)
	}
	r.usual = (4*r.usual + took) / 5
	if paid {
		j.client.machine.Refund(now, &j.errand, link)
	}
}

func (j *jobCall) close() {
	j.client.lock()
	defer j.client.unlock()
	j.client.jobs.repeated -= j.repeated
	j.client.machine.EndErrand()
}

// doubtful reports whether a refusal may be one gateway's own fault, as when the policies do not list its client.
func doubtful(err error) bool {
	return errors.Is(err, ErrDenied) && !errors.Is(err, ErrUnfinished) || errors.Is(err, ErrInvalid)
}

// misses has why each gateway's last try gave no answer.
type misses map[int]error

// refusal returns a doubtful one, once those that are awaited have failed too, and none says retry.
func (m misses) refusal(awaited []int) (refusal error) {
	if slices.ContainsFunc(awaited, func(link int) bool { return m[link] == nil }) {
		return nil
	}
	for _, err := range m {
		if doubtful(err) {
			refusal = err
		} else if errors.Unwrap(err) == nil { // so it is the gateway's word, and no failure on this side
			return nil
		}
	}
	return refusal
}

// jobTry is how a try ended.
type jobTry[Reply any] struct {
	link  int
	took  time.Duration
	paid  bool
	reply *Reply
	err   error
}

// routeJob returns the first answer to a call about a job, or gives up at ctx's deadline. A slow try is left running meanwhile.
func routeJob[Reply any](ctx context.Context, c *Client, size int, call func(context.Context, pb.SignerClient) (*Reply, error)) (*Reply, error) {
	began := time.Now()
	deadline, _ := ctx.Deadline()
	links, change := c.jobOrder()
	j := c.beginJob(links, size, deadline.Sub(began)/time.Duration(len(c.cfg.Coordinators)))
	defer j.close()
	var tries sync.WaitGroup
	defer tries.Wait() // they read the caller's message
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ends := make(chan jobTry[Reply], len(c.cfg.Coordinators))
	try := func(t jobTry[Reply]) {
		sent := time.Now()
		// The longer a call has lasted, the thinner its share of the uplink may be.
		within := readTry + time.Duration(size)*timePerByte*(1+sent.Sub(began)/time.Second)
		t.err = c.tryJob(ctx, t.link, size, within, func(ctx context.Context, api pb.SignerClient) (err error) {
			t.reply, err = call(ctx, api)
			return err
		})
		t.took = time.Since(sent)
		ends <- t
	}
	var last error
	for backoff, begun := minBackoff, false; ctx.Err() == nil; links, change = c.jobOrder() {
		if err := j.misses.refusal(links); err != nil {
			return nil, err
		}
		t, wait := jobTry[Reply]{link: j.next(links), paid: begun}, backoff
		if t.link >= 0 && (!begun || j.pay()) {
			tries.Go(func() { try(t) })
			j.running, j.tried, begun = append(j.running, t.link), append(j.tried, t.link), true
			wait, change = j.hedgeAfter, nil
		} else if err := c.troubleNow(); !errors.Is(err, ErrRetry) {
			return nil, err
		} else if backoff = min(2*backoff, maxBackoff); t.link < 0 {
			j.tried = slices.Clone(j.running)
		}
		select {
		case end := <-ends:
			j.ended(end.link, end.paid, end.err)
			if !expired(ctx) {
				j.misses[end.link] = end.err
			}
			switch {
			case doubtful(end.err) && end.link == j.favourite:
				return nil, end.err
			case doubtful(end.err), errors.Is(end.err, errAbandoned):
			case !errors.Is(end.err, ErrRetry), errors.Is(end.err, ErrUnfinished):
				j.served(end.link, end.took, end.paid)
				return end.reply, end.err
			case last == nil || !expired(ctx):
				last = end.err
			}
		case <-change:
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	if err := j.misses.refusal(nil); err != nil {
		return nil, err
	}
	if last == nil && len(j.running) > 0 {
		last = (<-ends).err
	}
	if errors.Is(last, errAbandoned) {
		last = nil
	}
	return nil, line.GaveUp(ctx.Err(), cmp.Or(last, c.troubleNow()))
}

// tryJob makes one call, and first connects if it must. It gives errAbandoned if that fails.
func (c *Client) tryJob(ctx context.Context, link, size int, within time.Duration, call func(context.Context, pb.SignerClient) error) error {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	c.open(ctx, link)
	return c.holding(ctx, link, size, func(conn *line.Conn) error { return call(ctx, conn.API) })
}

// open has a link dialed, and waits until that has succeeded or failed.
func (c *Client) open(ctx context.Context, link int) {
	for ctx.Err() == nil {
		c.machine.Need(c.lock(), link)
		opening, change := c.machine.Link(link).Grade == caller.Opening && !c.closed, c.change
		if c.unlock(); !opening {
			return
		}
		select {
		case <-change:
		case <-ctx.Done():
		}
	}
}
