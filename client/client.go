// Package client is the Go SDK of oncesig.
//
// Make one [Client] and share it. For each job, get an ID from
// [Client.NewRequestID], store it with the job, and pass it to [Client.Sign] on
// every try. Concurrent calls are batched, moved to another coordinator when
// one fails or is slow, and verified before they return.
//
// [Stream] is the layer below, with no retries and no verification.
//
// A quiet client stays connected to two coordinators, and a busy one to four, with up to 32
// connections to a distant one. It also stays connected to each gateway that a job has tried in the last minute.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller"
	"keelway.example/oncesig/internal/caller/job/durable"
	"keelway.example/oncesig/internal/caller/job/rights"
	"keelway.example/oncesig/internal/caller/line"
)

// Defaults for Config.
const (
	DefaultTimeout  = 2 * time.Second
	DefaultFailover = 70 * time.Millisecond
	// DefaultPatience outlasts a party's restart.
	DefaultPatience = 30 * time.Second
)

// Config is what New needs.
type Config struct {
	// Coordinators are URLs, in order of preference: the first gets all the traffic while
	// it keeps up, and the next few stand by, sharing only long lists of new keys.
	// To spread many clients, give each a different order.
	Coordinators []string
	Access
	// Timeout is how long a call keeps trying if its context has no deadline.
	Timeout time.Duration
	// Patience is how long SignJob and CancelJob wait for a request ID that is in doubt. It may span
	// several calls and workers. A job has one signature whatever it is, but a short one
	// more often leaves CancelJob unable to prove NeverSigned.
	//
	// A call whose deadline is less than twice Patience away gives up an ID that is older than
	// Patience, once it has waited in doubt for half of its time.
	Patience time.Duration
	// Failover is the silence, beyond a round trip, after which a coordinator's
	// calls move to another. A busy client waits less once another says that parties have failed.
	Failover time.Duration
	// Linger is as in StreamConfig.
	Linger time.Duration
	// ColdStandbys saves the extra connections, up to 31, that a busy client holds to each
	// distant standby. It is off because a failover to such a standby then waits for TCP to
	// open its window, which made several times as many calls late. Turn it on only where
	// connections are scarce, as behind a small NAT. See journal/failover.md.
	ColdStandbys bool
	// OnTry, if set, is told of each try's end, even after its call has returned.
	// It runs on many goroutines, and must not block.
	OnTry func(Try)
}

// Try is one sending of a request to one coordinator. A call may make several.
type Try struct {
	ID RequestID
	// Coordinator is its URL, or empty if the call ended without any try.
	Coordinator string
	// Began is when it was sent, or for a call's first try when the call began.
	Began time.Time
	// Answered is false if the connection ended first.
	Answered bool
	// Err is nil if a signature came, which has yet to be verified.
	Err error
}

// Client signs through several coordinators. It is safe for concurrent use.
type Client struct {
	cfg     settings
	stop    sync.Once
	streams sync.WaitGroup
	lobby   chan struct{} // the new calls that wait for mu
	redials spacer
	dones   sync.Pool // of channels, for calls
	jobs    jobRoute
	rights  *rights.Asker
	witness durable.Parties

	mu        sync.Mutex // taken by lock
	machine   *caller.Machine
	clock     clock
	timer     *time.Timer   // for the machine's next tick
	due       time.Duration // when that is set for
	change    chan struct{} // closed when a link's grade changes
	closed    bool
	timed     roll    // calls that end after Timeout
	untimed   roll    // calls whose contexts have deadlines
	finished  []*call // whose callers are woken once the lock is free
	ended     []Try   // likewise for OnTry
	unchecked []*call // whose signatures wait for a verifier
	verifiers int
}

// New starts connecting in the background. It fails only for a bad Config.
func New(cfg Config) (*Client, error) { return newClient(cfg, nil, redials) }

func newClient(cfg Config, dial line.Dialer, redials spacer) (*Client, error) {
	if len(cfg.Coordinators) == 0 {
		return nil, errors.New("no coordinator is given")
	}
	if cfg.Timeout < 0 || cfg.Patience < 0 || cfg.Failover != 0 && cfg.Failover < time.Millisecond {
		return nil, errors.New("the timeout and the patience cannot be negative, nor the failover time under a millisecond")
	}
	cfg.Timeout = cmp.Or(cfg.Timeout, DefaultTimeout)
	cfg.Patience = cmp.Or(cfg.Patience, DefaultPatience)
	cfg.Failover = cmp.Or(cfg.Failover, DefaultFailover)
	cfg.Coordinators = slices.Clone(cfg.Coordinators)
	for i, url := range cfg.Coordinators {
		if _, _, err := line.ParseURL(url); err != nil {
			return nil, err
		}
		cfg.Coordinators[i] = strings.TrimSpace(url)
	}
	if err := cfg.check(); err != nil {
		return nil, err
	}
	c := &Client{cfg: settle(cfg), clock: clock{last: time.Now()}, change: make(chan struct{}), lobby: make(chan struct{}, lobbySize)}
	c.cfg.access.Dial = dial
	c.redials = redials
	c.rights = rights.NewAsker(c.askRights, readTry)
	c.witness.Show = c.showMark
	c.machine = caller.New(caller.Config{
		Links: len(cfg.Coordinators), Failover: cfg.Failover, ColdStandbys: cfg.ColdStandbys, Seed: mathrand.Uint64(),
	}, (*driver)(c), 0)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.timer = time.AfterFunc(0, c.tick)
	return c, nil
}

// Close ends the connections, and calls under way return ErrClosed.
func (c *Client) Close() {
	c.stop.Do(func() {
		now := c.lock()
		c.closed = true
		for _, calls := range []*roll{&c.timed, &c.untimed} {
			for calls.first != nil {
				c.quit(now, calls.first, ErrClosed)
			}
		}
		c.machine.Stop()
		c.unlock()
		c.streams.Wait()
	})
}

// bound gives a context a timeout, unless it has a deadline.
func bound(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if _, ok := ctx.Deadline(); ok {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, timeout)
}

// NewRequestID stamps a name, which should be unique to the job; an empty name
// gets a random one. Call it once for a job and store the result: a second call
// may give another ID, which would be signed separately. Once connected it does no I/O.
func (c *Client) NewRequestID(ctx context.Context, name string) (RequestID, error) {
	if name == "" {
		name = strings.ToLower(rand.Text())
	}
	if err := ident.CheckNewName(name); err != nil {
		return "", invalid("name", err)
	}
	stamp, err := c.stamp(ctx)
	if stamp == "" {
		var cancel context.CancelFunc
		ctx, cancel = bound(ctx, c.cfg.Timeout)
		defer cancel()
	}
	for ; stamp == "" && err == nil; stamp, err = c.stamp(ctx) {
		if err := c.run(ctx, &call{Call: caller.Call{Kind: caller.Stamp}}); err != nil {
			return "", err
		}
	}
	if err != nil {
		return "", err
	}
	return stamp.ID(name), nil
}

func (c *Client) stamp(ctx context.Context) (Stamp, error) {
	now, err := c.enter(ctx)
	if err != nil {
		return "", err
	}
	defer c.unlock()
	return Stamp(c.machine.Stamp(now)), nil
}

// trouble says why no coordinator can be tried. It is final only if none gives hope. It needs the lock.
func (c *Client) trouble() error {
	if c.closed {
		return ErrClosed
	}
	var final, passing error
	for i, url := range c.cfg.Coordinators {
		switch l := c.machine.Link(i); {
		case l.Grade > caller.Silent:
			return line.Retry(url, errors.New("it cannot sign now, because too few parties are ready"))
		case l.Err == nil:
			passing = cmp.Or[error](passing, line.Retry(url, caller.ErrNoAnswer))
		case errors.Is(blame(url, l.Err), ErrRetry):
			passing = cmp.Or(passing, blame(url, l.Err))
		default:
			final = cmp.Or(final, l.Err)
		}
	}
	if final != nil && passing != nil {
		return &Refusal{Code: ErrRetry, Message: fmt.Sprintf("%v; and %v", final, passing)}
	}
	return cmp.Or(final, passing)
}

// blame makes a failure that was found on this side into a refusal that names its coordinator.
func blame(url string, err error) error {
	if _, refused := errors.AsType[*Refusal](err); err == nil || refused {
		return err
	}
	return line.Retry(url, err)
}

// expired reports whether ctx has ended or is due to. The server knows the
// deadline too, and may cancel a call just before ctx notices.
func expired(ctx context.Context) bool {
	deadline, ok := ctx.Deadline()
	return ctx.Err() != nil || ok && time.Until(deadline) <= 0
}
