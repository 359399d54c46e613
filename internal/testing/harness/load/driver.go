// Package load plays a workload's clients. Requests go out when the schedule
// says, whatever has been answered; latency counts from that moment; and every
// signature is verified with crypto/ed25519, mostly once the load is over.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host/rawconn"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/testing/rig"
)

// Link is one connection to a coordinator, as a [client.Stream] is.
type Link interface {
	Send(client.Request) error
	Stamp() client.Stamp
	Done() <-chan struct{}
	Close()
}

// Dialer is a client's way to coordinators.
type Dialer interface {
	// Dial opens a link that hands its answers to a function, perhaps on several
	// goroutines. The context bounds only the opening.
	Dial(ctx context.Context, to Coordinator, answers func([]client.Answer)) (Link, error)
	// Probe returns nil once the coordinator has shown any sign of life.
	Probe(ctx context.Context, to Coordinator) error
}

// Coordinator is somewhere to send requests. With several cells, more than one
// may answer to the same name.
type Coordinator struct {
	Name   workload.Node
	Number uint16 // in the manifest
	URL    string
	Far    bool // from this machine, so that it gets sessions only while no near one answers
	API    workload.API
	// RoundTrip is what the harness puts between the caller's site and this URL.
	RoundTrip time.Duration
	// Token makes the URL a balancer's, with gateways behind it. Its JSON callers bear the token, compute
	// no tags, and share their connections as a program's pool does.
	Token string
	// Session marks a link that is one session's own. Another link to the same
	// coordinator is then watching it.
	Session bool
	// An SDK may fail over to Others, which are URLs, and reports each try to Tried.
	Others []string
	Tried  func(client.Try)
}

// Part is one machine's share of the load.
type Part struct{ Index, Of int }

func (p Part) sessions(of *workload.Stream) int {
	return max(1, (int(of.Sessions)+p.Of-1-p.Index)/p.Of)
}

// Config describes one machine's load.
type Config struct {
	Workload     *workload.Workload
	Part         Part
	Binding      frost.Binding
	Keys         []client.KeyID
	Coordinators []Coordinator
	// From lists the coordinators as a site's callers reach them. If it is nil, all callers are where this machine is.
	From func(site string) []Coordinator
	// Connections, unless zero, makes sessions share this many from each client to
	// each coordinator. Otherwise each session is a connection, if the limit on open
	// files allows; the record says which it was.
	Connections int
	API         workload.API // of the streams that name none
	Clients     []Dialer     // one for each of the workload's
	// Down reports whether a coordinator was killed or paused at some time in a span.
	// It serves only to excuse missing answers: no session acts on it.
	Down func(coordinator workload.Node, from, to time.Duration) bool
	// Outside says that faults are not of the harness's making, so that a
	// broken connection is taken for a killed coordinator.
	Outside bool

	teammates int // other drivers in this process
}

// The scheduler wakes at most once a tick. Requests that it sends late are
// charged the delay.
const tick = 500 * time.Microsecond

// Driver runs the load once.
type Driver struct {
	cfg     Config
	sleep   func(time.Duration)  // to the microsecond
	crowd   map[workload.API]int // sessions to a line, where they are meant to have their own
	start   time.Time
	prefix  string // of names, unique to the run and the part
	inbox   inbox
	stop    context.CancelFunc
	stopped context.Context
	keepers sync.WaitGroup
	dismiss func() // the clerk, and waits for that

	mu      sync.Mutex
	targets []*target // one for each client, API, site and coordinator that some stream uses
	lines   []*line
	streams []*stream
	random  *rand.Rand
	stamp   client.Stamp // the last that any coordinator gave
	serial  uint64
	open    int     // requests that may yet be sent or answered
	moves   float64 // from silent coordinators, that have yet to be paid off
	record  *Record
	docket  *docket
	encore  encore

	triesOf        map[client.RequestID]*[]Try // where an SDK's tries are noted
	late, unsigned int                         // requests that have ended so
}

// Connect returns once every connection is open and has a stamp.
func Connect(ctx context.Context, cfg Config) (*Driver, error) {
	d := &Driver{
		sleep: rig.Sleep,
		cfg:   cfg, record: newRecord(cfg.Workload), crowd: map[workload.API]int{}, triesOf: map[client.RequestID]*[]Try{},
		random: rand.New(rand.NewPCG(uint64(cfg.Workload.Seed), uint64(cfg.Part.Index))),
	}
	d.encore.powerLosses = powerLosses(cfg.Workload)
	if err := d.fit(); err != nil {
		return nil, err
	}
	d.stopped, d.stop = context.WithCancel(context.Background())
	for i := range cfg.Workload.Streams {
		s, err := d.newStream(i)
		if err != nil {
			return nil, err
		}
		d.streams = append(d.streams, s)
	}
	dismissed := make(chan struct{})
	d.inbox.wake, d.dismiss = make(chan struct{}, 1), sync.OnceFunc(func() { dismissed <- struct{}{} })
	go d.clerk(dismissed)
	for _, t := range d.targets {
		for _, l := range t.lines {
			d.lines = append(d.lines, l)
			d.keepers.Go(func() { d.keep(l) })
		}
	}
	opening := make(chan struct{}, openingAtOnce)
	for _, s := range d.streams {
		for i, l := range s.homes {
			if d.cfg.Connections == 0 && i%d.crowd[s.api] == 0 {
				d.lines = append(d.lines, l)
				d.keepers.Go(func() { d.keepSession(s, l, opening) })
			}
		}
	}
	d.record.Connections, d.record.Shared = len(d.lines), d.cfg.Connections > 0 || slices.Max(slices.Collect(maps.Values(d.crowd))) > 1
	for lacking := d.lacking(); lacking != nil; lacking = d.lacking() {
		select {
		case <-time.After(10 * time.Millisecond):
		case <-ctx.Done():
			d.Close()
			return nil, fmt.Errorf("%w: %w", lacking, ctx.Err())
		}
	}
	return d, nil
}

// fit makes sessions share connections if this process cannot hold one for each.
func (d *Driver) fit() error {
	const otherFiles = 3000
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	room := int(min(limit.Cur, math.MaxInt32))
	rawconn.Reserve(room)
	drivers := 1 + d.cfg.teammates
	room = (room - min(otherFiles, room/2)) / drivers
	sessions := map[workload.API]int{}
	for i := range d.cfg.Workload.Streams {
		spec := &d.cfg.Workload.Streams[i]
		sessions[cmp.Or(spec.API, d.cfg.API)] += d.cfg.Part.sessions(spec)
	}
	if sessions[workload.SDK] > 0 {
		sdks := max(1, min(room/len(sessions)/sdkConnections, maxSDKs/drivers))
		d.crowd[workload.SDK], room = (sessions[workload.SDK]+sdks-1)/sdks, room-sdks*sdkConnections
		delete(sessions, workload.SDK)
	}
	for api, n := range sessions {
		share := room / len(sessions)
		d.crowd[api] = (n + share - 1) / share
	}
	return nil
}

func (d *Driver) lacking() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, l := range d.lines {
		if l.link == nil {
			return errors.Join(fmt.Errorf("no connection to %s", l.target.URL), l.err)
		}
		if l.link.Stamp() == "" {
			return fmt.Errorf("%s has no stamp", l.target.URL)
		}
		d.stamp = l.link.Stamp()
	}
	return nil
}

// Close ends the connections.
func (d *Driver) Close() {
	d.mu.Lock() // so that the clerk adds no keeper from here on
	d.stop()
	d.mu.Unlock()
	d.keepers.Wait()
	d.dismiss()
}

func (d *Driver) now() time.Duration { return time.Since(d.start) }

// Run sends the load with time zero at start, waits for the last answers and
// closes the driver. If ctx ends first, the record is of what was sent.
func (d *Driver) Run(ctx context.Context, start time.Time) *Record {
	d.mu.Lock()
	d.start, d.prefix = start, fmt.Sprintf("%s-%d-", strconv.FormatInt(start.UnixMilli(), 36), d.cfg.Part.Index)
	d.record.Start, d.docket = start, newDocket(&d.cfg, maxDeferred)
	d.mu.Unlock()
	var senders sync.WaitGroup
	for _, s := range d.streams {
		senders.Go(func() { d.play(ctx, s) })
	}
	var verifyTimes []float64
	senders.Go(func() { verifyTimes = timeVerify(ctx, start, d.cfg.Workload.Duration.Duration()) })
	senders.Wait()

	d.settle(ctx, 0)
	d.playEncore(ctx)
	d.askCalmly(ctx)
	d.Close()
	for _, s := range d.streams {
		for _, a := range s.parked {
			d.finish(a.request)
		}
	}
	for _, l := range d.lines {
		for _, a := range l.parked {
			d.finish(a.request)
		}
	}
	for _, judged := range d.docket.close() {
		d.record.add(judged)
	}
	d.record.VerifyMicros = verifyTimes
	return d.record
}

// settle waits for the answers that are owed, for as long as they may take and some more.
func (d *Driver) settle(ctx context.Context, atLeast time.Duration) {
	pass := &d.cfg.Workload.Pass
	giveUp := d.now() + max(pass.Answer.Duration(), pass.Within.Duration(), atLeast) + 2*time.Second
	for d.unsettled() && d.now() < giveUp && ctx.Err() == nil {
		time.Sleep(5 * time.Millisecond)
	}
}

func (d *Driver) unsettled() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.open > d.encore.waiting()
}

func (d *Driver) play(ctx context.Context, s *stream) {
	// Each hold of the lock may first wait for every reader that can run, and so takes all that is due, up to this.
	const most = 1 << 15
	var orders []order
	for woke := -tick; s.next() != never && ctx.Err() == nil; {
		now := d.now()
		if s.next() > now {
			d.sleep(min(max(s.next(), woke+tick)-now, 100*time.Millisecond))
			woke = d.now()
			continue
		}
		for orders = orders[:0]; s.next() <= now && len(orders) < most; {
			orders = s.appendNext(orders)
		}
		d.mu.Lock()
		d.collect()
		now = d.now()
		for i := range orders {
			d.record.SendDelay.Add(now - orders[i].due)
			d.carryOut(s, &orders[i], now)
		}
		d.mu.Unlock()
	}
}
