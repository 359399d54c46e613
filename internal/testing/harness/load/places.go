package load

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"keelway.example/oncesig/internal/testing/harness/workload"
)

// This file says where sessions are, and which coordinators they turn to.

// origin is what a target's callers have in common.
type origin struct {
	client workload.Count
	api    workload.API
	site   string // empty if they are at no distance
}

// targetsOf lists one for each coordinator. It makes them, unless an earlier stream has.
func (d *Driver) targetsOf(from origin) []*target {
	if i := slices.IndexFunc(d.targets, func(t *target) bool { return t.from == from }); i >= 0 {
		return d.targets[i].siblings
	}
	coordinators := d.cfg.Coordinators
	if from.site != "" {
		coordinators = d.cfg.From(from.site)
	}
	targets := make([]*target, len(coordinators))
	for i, c := range coordinators {
		c.API = from.api
		t := &target{Coordinator: c, from: from, siblings: targets, dialer: d.cfg.Clients[from.client-1]}
		for range max(d.cfg.Connections, 1) {
			t.lines = append(t.lines, &line{target: t})
		}
		targets[i] = t
	}
	d.targets = append(d.targets, targets...)
	return targets
}

// newStream deals the sessions to the stream's sites in turn, and those of a site to its nearest coordinators.
func (d *Driver) newStream(index int) (*stream, error) {
	s := &stream{schedule: newSchedule(d.cfg.Workload, index, d.cfg.Part), index: index}
	s.api = cmp.Or(s.spec.API, d.cfg.API)
	sites := s.spec.At
	if len(sites) == 0 || d.cfg.From == nil {
		sites = []string{""}
	}
	homes := map[string][]*target{}
	for _, site := range sites {
		if homes[site] != nil {
			continue
		}
		targets := d.targetsOf(origin{s.spec.Client, s.api, site})
		s.all = append(s.all, targets...)
		homes[site] = s.nearest(targets, func(t *target) bool { return !t.Far })
		if len(homes[site]) == 0 {
			return nil, fmt.Errorf("stream %q: the cluster has none of the coordinators %v", s.spec.Name, s.spec.Via)
		}
	}
	crowd := d.crowd[s.api]
	if d.cfg.Connections > 0 {
		crowd = 1
	}
	dealt := map[string]int{}
	for i := range s.sessions {
		if i%crowd != 0 {
			s.homes = append(s.homes, s.homes[i-1])
			continue
		}
		site := sites[i/crowd%len(sites)]
		turn := d.cfg.Part.Index*s.sessions/crowd + dealt[site]
		dealt[site]++
		s.homes = append(s.homes, d.newHome(s, homes[site], turn))
	}
	return s, nil
}

func (d *Driver) newHome(s *stream, among []*target, turn int) *line {
	t := among[turn%len(among)]
	if d.cfg.Connections > 0 {
		return t.lines[turn/len(among)%d.cfg.Connections]
	}
	return &line{target: t, wanted: make(chan struct{}, 1), leave: make(chan struct{}, 1), via: s.spec.Via}
}

// remoteness orders targets. Those that are far from this machine are a last resort.
func (t *target) remoteness() time.Duration {
	if t.Far {
		return never
	}
	return t.RoundTrip
}

// nearest lists the least remote of the targets that are usable, and among the stream's coordinators.
func (s *stream) nearest(targets []*target, usable func(*target) bool) (found []*target) {
	for _, t := range targets {
		switch {
		case !s.spec.Via.Has(t.Name) || !usable(t):
		case len(found) == 0 || t.remoteness() == found[0].remoteness():
			found = append(found, t)
		case t.remoteness() < found[0].remoteness():
			found = append(found[:0], t)
		}
	}
	return found
}

func (t *target) up() bool { return !t.silent && t.live(0) != nil }

// alternatives lists where a session may go that leaves a target. It needs the driver's lock.
func (s *stream) alternatives(left *target) []*target {
	return s.nearest(left.siblings, func(t *target) bool { return t != left && t.up() })
}

// others lists where a line's SDK may fail over to, as its user would: in an order of its
// own, but the nearest first.
func (d *Driver) others(l *line) (urls []string) {
	others := slices.DeleteFunc(slices.Clone(l.target.siblings), func(t *target) bool {
		return t.URL == l.target.URL || l.via != nil && !l.via.Has(t.Name)
	})
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	distance := func(t *target) time.Duration {
		if t.Far { // even one of the same site comes after those that are near
			return 1 + d.cfg.Workload.Cluster.RoundTrip(l.target.Name, t.Name)
		}
		return t.RoundTrip
	}
	slices.SortStableFunc(others, func(a, b *target) int { return cmp.Compare(distance(a), distance(b)) })
	for _, t := range others {
		urls = append(urls, t.URL)
	}
	return urls
}
