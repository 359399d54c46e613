// Package client is the Go SDK of oncesig.
//
// Make one [Client] and share it. For each job, get an ID from
// [Client.NewRequestID], store it with the job, and pass it to [Client.Sign] on
// every try. Concurrent calls are batched, resent to another coordinator when
// one fails, and verified before they return.
//
// [Stream] is the layer below, with no retries and no verification.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
)

// Defaults for Config.
const (
	DefaultTimeout  = 2 * time.Second
	DefaultFailover = 100 * time.Millisecond
)

// maxFresh is how many calls may be on their first try. More would only queue at the
// coordinator, where they look like its failure and are sent to the others too.
const maxFresh = 8192

// detour is how much further a standby may be than the best, and still share its calls.
const detour = 25 * time.Millisecond

// Bounds on the turn of a call that has been given a stamp.
const minHold, maxHold = 25 * time.Millisecond, 250 * time.Millisecond

// Config is what New needs.
type Config struct {
	// Coordinators are URLs, in order of preference: the first healthy one gets
	// all the traffic, and the next few stand by, sharing only long lists of new keys.
	// To spread many clients, give each a different order.
	Coordinators []string
	Access
	// Timeout is how long a call keeps trying if its context has no deadline.
	Timeout time.Duration
	// Failover is the silence, beyond a round trip, after which a coordinator's
	// requests go to another too.
	Failover time.Duration
	// Linger is as in StreamConfig.
	Linger time.Duration
	// ColdStandbys saves the extra connections that a busy client holds to each distant
	// standby. A failover to one then takes longer.
	ColdStandbys bool
	// OnTry, if set, is told of each try's end, even after its call has returned.
	// It runs on many goroutines, and must not block.
	OnTry func(Try)
}

// Client signs through several coordinators. It is safe for concurrent use.
type Client struct {
	cfg          Config
	links        []*link
	closed       context.Context
	close        context.CancelFunc
	keepers      sync.WaitGroup
	busy         atomic.Bool
	turn         atomic.Uint32                 // of spread
	calls, bytes atomic.Int64                  // since tend last looked
	change       atomic.Pointer[chan struct{}] // closed when a link's health may have changed

	fresh     backlog // of calls on their first try
	refused   backlog // of calls that need another try
	unstamped backlog // of calls that wait for a stamp
}

// New starts connecting in the background. It fails only for a bad Config.
func New(cfg Config) (*Client, error) {
	if len(cfg.Coordinators) == 0 {
		return nil, errors.New("no coordinator is given")
	}
	if cfg.Timeout < 0 || cfg.Failover != 0 && cfg.Failover < time.Millisecond {
		return nil, errors.New("the timeout cannot be negative, nor the failover time under a millisecond")
	}
	cfg.Timeout = cmp.Or(cfg.Timeout, DefaultTimeout)
	cfg.Failover = cmp.Or(cfg.Failover, DefaultFailover)
	c := &Client{cfg: cfg}
	c.change.Store(new(make(chan struct{})))
	c.fresh = backlog{ready: func() bool { return true }, least: 3 * cfg.Failover, per: math.MaxInt, floor: maxFresh}
	c.refused = backlog{ready: c.ready, least: 3 * cfg.Failover, per: 8, floor: 256}
	c.unstamped = backlog{ready: func() bool { return c.stamp() != "" }, least: 3 * cfg.Failover, per: 48, floor: 64}
	for _, url := range cfg.Coordinators {
		if _, _, err := parseURL(url); err != nil {
			return nil, err
		}
		c.links = append(c.links, newLink(strings.TrimSpace(url), &c.cfg, c.changed))
	}
	if err := cfg.check(); err != nil {
		return nil, err
	}
	c.closed, c.close = context.WithCancel(context.Background())
	c.keepers.Go(c.tend)
	return c, nil
}

// Close ends the connections. Calls under way return ErrClosed.
func (c *Client) Close() {
	c.close()
	c.keepers.Wait()
	for _, l := range c.links {
		l.down(ErrClosed)
	}
}

func (c *Client) changed() { close(*c.change.Swap(new(make(chan struct{})))) }

// bound gives a context a timeout, unless it has a deadline.
func bound(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if _, ok := ctx.Deadline(); ok {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, timeout)
}

// best is the healthiest link outside a list, or nil.
func (c *Client) best(except []*link) (best *link, top health) {
	for _, l := range c.links {
		if slices.Contains(except, l) {
			continue
		}
		h, _ := l.health()
		if h == healthy && l.comeback.due() {
			return l, h
		}
		if h > top || h == late && top == late && l.arrears() < best.arrears() {
			best, top = l, h
		}
	}
	return best, top
}

// spread stands in for the best link when that is a busy client's standby. Those that
// are about as near then take turns, since a coordinator is stocked for the load that it had.
func (c *Client) spread(best *link, h health, except []*link) *link {
	if best == c.links[0] || h != healthy || !c.busy.Load() {
		return best
	}
	peers := append(make([]*link, 0, busyLinks), best)
	for _, l := range c.links[slices.Index(c.links, best)+1:] {
		if h, _ := l.health(); h == healthy && l.trip() < best.trip()+detour && !slices.Contains(except, l) && l.comeback.due() {
			peers = append(peers, l)
		}
	}
	return peers[c.turn.Add(1)%uint32(len(peers))]
}

func (c *Client) ready() bool {
	_, top := c.best(nil)
	return top >= suspected
}

// NewRequestID stamps a name, which should be unique to the job; an empty name
// gets a random one. Call it once for a job and store the result: a second call
// may give another ID, which would be signed separately. Once connected it does no I/O.
func (c *Client) NewRequestID(ctx context.Context, name string) (RequestID, error) {
	if name == "" {
		name = strings.ToLower(rand.Text())
	}
	if err := ident.CheckName(name); err != nil {
		return "", invalid("name", err)
	}
	if stamp := c.stamp(); stamp != "" {
		return stamp.ID(name), nil
	}
	ctx, cancel := bound(ctx, c.cfg.Timeout)
	defer cancel()
	stamp, err := c.stampInTurn(ctx)
	if err != nil {
		return "", err
	}
	return stamp.ID(name), nil
}

// stampInTurn waits for a stamp. A caller that has sat out an outage will seem
// new to Sign, so its turn lasts until the cluster has had time to serve it.
func (c *Client) stampInTurn(ctx context.Context) (Stamp, error) {
	deadline, _ := ctx.Deadline()
	t := c.unstamped.join(deadline)
	select {
	case <-t.begun:
	case <-ctx.Done():
		t.leave()
		if c.stamp() != "" {
			return "", gaveUp(ctx, errCatchingUp)
		}
		return "", gaveUp(ctx, c.trouble())
	}
	stamp, err := c.awaitStamp(ctx)
	l, _ := c.best(nil)
	if err != nil || l == nil || time.Since(t.joined) < c.unstamped.least {
		t.leave()
	} else {
		time.AfterFunc(min(minHold+l.latency(), maxHold), t.leave)
	}
	return stamp, err
}

func (c *Client) awaitStamp(ctx context.Context) (Stamp, error) {
	for {
		change := *c.change.Load()
		if stamp := c.stamp(); stamp != "" {
			return stamp, nil
		}
		err := c.trouble()
		if !errors.Is(err, ErrRetry) {
			return "", err
		}
		select {
		case <-change:
		case <-ctx.Done():
			return "", gaveUp(ctx, err)
		}
	}
}

// stamp is that of the healthiest coordinator that has one.
func (c *Client) stamp() (best Stamp) {
	top := broken
	for _, l := range c.links {
		h, stamp := l.health()
		if h == healthy && stamp != "" && l.comeback.due() {
			return stamp
		}
		if h > top && stamp != "" {
			best, top = stamp, h
		}
	}
	return best
}

// trouble says why the client cannot sign. It is final only if no link has hope.
func (c *Client) trouble() error {
	var final, passing error
	for _, l := range c.links {
		state := l.state.Load()
		connected, err := state.stream != nil, state.err
		switch {
		case connected:
			return l.unready
		case err == nil:
			passing = cmp.Or[error](passing, retry(l.url, errors.New("no answer")))
		case errors.Is(err, ErrRetry):
			passing = cmp.Or(passing, err)
		default:
			final = cmp.Or(final, err)
		}
	}
	if final != nil && passing != nil {
		return &Refusal{Code: ErrRetry, Message: fmt.Sprintf("%v; and %v", final, passing)}
	}
	return cmp.Or(final, passing)
}

// gaveUp is the error of a call whose context has ended: the last refusal, which
// also matches the context's error.
func gaveUp(ctx context.Context, last error) error {
	r := Refusal{Code: ErrRetry, Message: last.Error(), cause: errors.Join(ctx.Err(), last)}
	if refusal, ok := errors.AsType[*Refusal](last); ok && refusal.Code == ErrRetry {
		r.Message = refusal.Message
	}
	return &r
}

// expired reports whether ctx has ended or is due to. The server knows the
// deadline too, and may cancel a call just before ctx notices.
func expired(ctx context.Context) bool {
	deadline, ok := ctx.Deadline()
	return ctx.Err() != nil || ok && time.Until(deadline) <= 0
}
