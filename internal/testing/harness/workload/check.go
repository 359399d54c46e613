package workload

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// Limits that keep a slip of the keyboard from exhausting the machine.
const (
	maxSeconds  = 7 * 24 * 3600
	maxRepeats  = 100_000
	maxRate     = 10_000_000
	maxSessions = 10_000_000
	maxLength   = 1 << 20
)

// problems collects everything that is wrong with one part of a file.
type problems struct {
	where string
	errs  *[]error
}

func (p problems) in(format string, args ...any) problems {
	return problems{p.where + fmt.Sprintf(format, args...) + ": ", p.errs}
}

func (p problems) need(ok bool, format string, args ...any) bool {
	if !ok {
		*p.errs = append(*p.errs, errors.New(p.where+fmt.Sprintf(format, args...)))
	}
	return ok
}

func between[T ~float64 | ~int](p problems, field string, value, low, high T) {
	p.need(low <= value && value <= high, "%s must be from %v to %v, not %v", field, low, high, value)
}

func orDefault[T any](field **T, value T) {
	if *field == nil {
		*field = &value
	}
}

// check fills in defaults and reports every mistake.
func (w *Workload) check() error {
	p := problems{errs: new([]error)}
	p.need(w.Format == 1, "format must be 1, not %d", w.Format)
	between(p, "duration_s", w.Duration, 0.001, maxSeconds)
	w.Cluster.check(p.in("cluster"))
	p.need(len(w.Streams) > 0, "streams is missing or empty")
	for i := range w.Streams {
		w.Streams[i].check(p.in("streams[%d]", i), w.Cluster.Keys)
		for _, site := range w.Streams[i].At {
			_, known := w.Cluster.Sites[site]
			p.in("streams[%d]", i).need(known, "at: %q is not one of cluster.sites", site)
		}
	}
	for i := range w.Faults {
		w.Faults[i].check(p.in("faults[%d]", i))
		p.in("faults[%d]", i).need(w.Faults[i].Do != Pester || w.Cluster.TLS, "pester needs cluster.tls")
	}
	w.Pass.check(p.in("pass"))
	for i, window := range w.Pass.Serve {
		used := slices.ContainsFunc(w.Streams, func(s Stream) bool { return s.Client == window.Client })
		p.in("pass").in("serve[%d]", i).need(window.Client == 0 || used, "no stream is of client %d", window.Client)
		named := slices.ContainsFunc(w.Streams, func(s Stream) bool { return s.Name == window.Stream })
		p.in("pass").in("serve[%d]", i).need(window.Stream == "" || named, "no stream is named %q", window.Stream)
	}
	if len(*p.errs) == 0 {
		w.checkSnapshots(p.in("faults"))
		w.Pass.split()
	}
	return errors.Join(*p.errs...)
}

func (c *Cluster) check(p problems) {
	p.need(c.Keys > 0, "keys must be 1 or more")
	p.need(c.Pool > 0, "pool must be 1 or more")
	orDefault(&c.PoolStart, c.Pool)
	*c.PoolStart = min(*c.PoolStart, c.Pool)
	names := c.SiteNames()
	for _, n := range All() {
		homes := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !c.Sites[name].Has(n) })
		p.need(len(names) == 0 || len(homes) == 1, "%v must be in exactly one site, and is in %q", n, homes)
	}
	pairs := map[string]bool{}
	for _, a := range names {
		for _, b := range names {
			pairs[a+"-"+b] = true
			there, found := c.between(a, b)
			back, _ := c.between(b, a)
			p.need(a >= b || found, "rtt_ms lacks %q", a+"-"+b)
			p.need(a >= b || there == back, "rtt_ms gives two values for %q", a+"-"+b)
		}
	}
	for _, pair := range slices.Sorted(maps.Keys(c.RoundTrips)) {
		p.need(pairs[pair], "rtt_ms: %q is not a pair of sites", pair)
		between(p, "rtt_ms", c.RoundTrips[pair], 0, 1000*maxSeconds)
	}
	if c.Network != nil {
		c.Network.check(p.in("network"))
	}
}

// Check is for a network that was changed after it was read.
func (n *Network) Check() error {
	p := problems{errs: new([]error)}
	n.check(p)
	return errors.Join(*p.errs...)
}

func (n *Network) check(p problems) {
	between(p, "mtu", n.MTU, 576, 65535)
	between(p, "loss", n.Loss, 0, 1)
	n.Congestion = strings.ToLower(n.Congestion)
	p.need(n.Congestion == "cubic" || n.Congestion == "bbr", "congestion is cubic or bbr, not %q", n.Congestion)
}

func checkVia(p problems, via *Nodes) {
	if *via == nil {
		*via = All()
	}
	*via = via.Coordinators()
	p.need(len(*via) > 0, "via names no coordinator")
}

func (s *Stream) check(p problems, keys Count) {
	s.Client = max(s.Client, 1)
	between(p, "client", s.Client, 1, MaxClients)
	between(p, "sessions", s.Sessions, 1, maxSessions)
	p.need(s.API == "" || slices.Contains(APIs, s.API), "api is one of %v, not %q", APIs, s.API)
	p.need(!s.Persists || s.API != SDK, "persists does not go with the SDK, which has retries of its own")
	checkVia(p, &s.Via)
	p.need(len(s.Rate) > 0, "rate is missing or empty")
	last := math.Inf(-1)
	for _, point := range s.Rate {
		if p.need(len(point) == 2, "a rate point is [second, requests a second], not %v", point) {
			p.need(point[0] >= last, "rate points must be in order of time")
			between(p, "a rate's second", point[0], -maxSeconds, maxSeconds)
			between(p, "a rate", point[1], 0, maxRate)
			last = point[0]
		}
	}
	s.Clump = max(s.Clump, 1)
	between(p, "clump", s.Clump, 1, maxRate)
	if s.Keys.Among == 0 {
		s.Keys.Among = keys
	}
	between(p, "keys.among", s.Keys.Among, 0, keys)
	between(p, "keys.zipf", s.Keys.Zipf, 0, 1000)
	between(p, "keys.hot", s.Keys.Hot, 0, 1)
	between(p, "keys.reshuffle_s", s.Keys.Reshuffle, 0, maxSeconds)
	total := 0.0
	for _, row := range s.Bytes {
		if p.need(len(row) == 3 && row[1] == math.Trunc(row[1]) && row[2] == math.Trunc(row[2]), "a bytes row is [weight, min, max] with whole lengths, not %v", row) {
			between(p, "a weight in bytes", row[0], 0, 1e15)
			between(p, "max in bytes", row[2], 0, maxLength)
			between(p, "min in bytes", row[1], 0, row[2])
			total += row[0]
		}
	}
	p.need(total > 0, "bytes needs a row with some weight")
	between(p, "copy", s.Copy, 0, 1)
	for i := range s.Retries {
		s.Retries[i].check(p.in("retries[%d]", i))
	}
}

func (r *Retry) check(p problems) {
	between(p, "share", r.Share, 0, 1)
	between(p, "changed", r.Changed, 0, 1)
	orDefault(&r.Times, 1)
	between(p, "times", *r.Times, 0, maxRepeats)
	if p.need(len(r.After) == 2, "after_ms is [min, max]") {
		between(p, "max in after_ms", r.After[1], 0, 1000*maxSeconds)
		between(p, "min in after_ms", r.After[0], 0, r.After[1])
	}
	p.need(r.To == Same || r.To == Other || r.To == Any, "to is same, other or any, not %q", r.To)
}

func (f *Fault) check(p problems) {
	verbs := []Verb{Kill, Pause, Snapshot, Restore, Wipe, Fork, Clone, Partition, SlowLink, SlowDisk, BlockUDP, Pester, WithholdCPU}
	p.need(slices.Contains(verbs, f.Do), "do is one of %v, not %q", verbs, f.Do)
	if p.need(f.At != nil, "at_s is missing") {
		between(p, "at_s", *f.At, 0, maxSeconds)
	}
	if f.For != nil {
		between(p, "for_s", *f.For, 0, maxSeconds)
	}
	orDefault(&f.Times, 1)
	between(p, "times", *f.Times, 0, maxRepeats)
	between(p, "every_s", f.Every, 0, maxSeconds)
	p.need(*f.Times <= 1 || f.Every > 0, "times needs every_s")
	p.need(f.Do == Partition || len(f.On) > 0, "on is missing or empty")
	p.need(f.Cell == nil || *f.Cell >= 0 && !f.Do.OnLinks() && len(f.On.Coordinators()) == 0, "cell is a number from 0, for a fault on parties' processes")
	p.need(f.Do != Partition || len(f.On) == 0, "a partition takes sides, not on")

	belongs := func(field string, given bool, verbs ...Verb) {
		p.need(!given || slices.Contains(verbs, f.Do), "%s does not go with %s", field, f.Do)
	}
	belongs("lose_unsynced", f.LoseUnsynced, Kill)
	belongs("as", f.As != "", Snapshot)
	belongs("from", f.From != "", Restore, Fork)
	belongs("serves", f.Serves != nil, Fork, Clone)
	belongs("shares", f.Shares != nil, Fork)
	belongs("sides", f.Sides != nil, Partition)
	belongs("one_way", f.OneWay, Partition)
	belongs("delay_ms", f.Delay != 0, SlowLink)
	belongs("loss", f.Loss != nil, SlowLink, BlockUDP)
	belongs("by", f.By != "", Pester)
	belongs("sync_ms", f.Sync != 0, SlowDisk)
	belongs("share", f.Share != 0, WithholdCPU)
	belongs("stall_ms", f.Stall != 0, WithholdCPU)

	if f.Do == WithholdCPU {
		between(p, "share", f.Share, 0.001, 0.99)
		between(p, "stall_ms", f.Stall, 1, 1000*maxSeconds)
	}
	p.need(f.Do != Snapshot || f.As != "", "a snapshot needs as")
	p.need(f.Do != Pester || slices.Contains(nuisances, f.By) && len(f.On.Coordinators()) > 0, "pester is on coordinators, by one of %v", nuisances)
	p.need(f.Do != Restore || f.From != "", "a restore needs from")
	p.need(f.Do != Partition || len(f.Sides) >= 2, "a partition needs two or more sides")
	isCoordinator := func(n Node) bool { return n.Coordinator }
	isParty := func(n Node) bool { return !n.Coordinator }
	p.need(!slices.ContainsFunc(f.Shares, isCoordinator), "shares lists parties only")
	p.need(f.Do != Clone || *f.Times == 1 && len(f.Serves) > 0 && !slices.ContainsFunc(f.On, isCoordinator) && !slices.ContainsFunc(f.Serves, isParty),
		"a clone happens once, is on parties, and serves coordinators")
	between(p, "delay_ms", f.Delay, 0, 1000*maxSeconds)
	between(p, "sync_ms", f.Sync, 0, 1000*maxSeconds)
	if f.Do == BlockUDP {
		orDefault(&f.Loss, 1)
	}
	orDefault(&f.Loss, 0)
	between(p, "loss", *f.Loss, 0, 1)
	var placed Nodes
	for _, n := range slices.Concat(f.Sides...) {
		p.need(!placed.Has(n), "%v is on two sides", n)
		placed = append(placed, n)
	}
}

// checkSnapshots makes sure that every snapshot exists by the time it is used.
func (w *Workload) checkSnapshots(p problems) {
	taken := map[string]Nodes{}
	for _, e := range w.Timeline() {
		for _, n := range e.On {
			if e.Do == Snapshot && !taken[e.As].Has(n) {
				taken[e.As] = append(taken[e.As], n)
			}
			if !p.need(e.From == "" || n.Coordinator || taken[e.From].Has(n), "%v at %v: no earlier snapshot %q of %v", e.Fault, e.Time, e.From, n) {
				return
			}
		}
	}
}

func (s Span) check(p problems) {
	between(p, "to_s", s.To, 0, maxSeconds)
	between(p, "from_s", s.From, 0, s.To)
	p.need(s.To > 0, "to_s is missing")
}

func (pass *Pass) check(p problems) {
	known := func(c Check) { p.need(slices.Contains(Checks, c), "%q is not one of the checks %v", c, Checks) }
	for _, c := range pass.Always {
		known(c)
	}
	for i, w := range pass.Waive {
		known(w.Check)
		w.check(p.in("waive[%d]", i))
	}
	between(p, "answer_ms", pass.Answer, 0, 1000*maxSeconds)
	between(p, "within_ms", pass.Within, 0, 1000*maxSeconds)
	p.need(len(pass.Always) > 0 || pass.Answer > 0 || len(pass.Serve) > 0 || pass.Unsigned != nil, "nothing is checked")
	p.need(len(pass.Serve) == 0 || pass.Fraction != nil && pass.Within > 0, "serve needs fraction and within_ms")
	orDefault(&pass.Fraction, 0)
	between(p, "fraction", *pass.Fraction, 0, 1)
	for i := range pass.Serve {
		pass.Serve[i].check(p.in("serve[%d]", i), *pass.Fraction)
	}
}

func (w *Window) check(p problems, fraction float64) {
	w.Span.check(p)
	checkVia(p, &w.Via)
	orDefault(&w.Fraction, fraction)
	between(p, "fraction", *w.Fraction, 0, 1)
	p.need(w.Every == 0 || w.Every >= 1, "every_s must be 1 or more, not %v", w.Every)
	p.need(w.Every == 0 || w.Sliding == 0, "give every_s or sliding_s, not both")
	p.need(w.Of != Capacity || w.Sliding == 0, "sliding_s does not go with %s", Capacity)
	p.need(w.Of == "" || w.Of == Requests || w.Of == Retries || w.Of == Capacity, "of is %s, %s or %s, not %q", Requests, Retries, Capacity, w.Of)
}

func (pass *Pass) split() {
	var windows []Window
	for _, w := range pass.Serve {
		for w.Every > 0 && w.From+w.Every < w.To {
			part := w
			part.To, part.Every = w.From+w.Every, 0
			windows, w.From = append(windows, part), part.To
		}
		windows = append(windows, w)
	}
	pass.Serve = windows
}
