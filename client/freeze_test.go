package client_test

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/freeze"
)

// showing is a coordinator that shows one state, with some parties' signatures.
type showing struct {
	cluster *apitest.Cluster
	state   freeze.State
	signers int
	tagged  atomic.Bool // the client has approved a change
}

func (s *showing) sign(statement freeze.Statement, digest ident.Digest, signers int) (all freeze.Signatures) {
	for i := range signers {
		all[i] = statement.Sign(s.cluster.Parties[i].Identity(), digest)
	}
	return all
}

func (s *showing) States(_ context.Context, q freeze.Query, _ service.Approval) (service.Shown, error) {
	states := freeze.States{s.state}
	return service.Shown{States: states, By: s.sign(freeze.Shown, states.Digest(s.cluster.Manifest.Cluster().ID, &q), s.signers)}, nil
}

func (s *showing) Certify(_ context.Context, ch freeze.Change, _ service.Approval) (*freeze.Record, error) {
	s.tagged.Store(true)
	return &freeze.Record{Change: ch}, nil
}

func (s *showing) Store(_ context.Context, r *freeze.Record, _ service.Approval) (service.Changed, error) {
	return service.Changed{Synced: s.sign(freeze.Synced, r.Digest(s.cluster.Manifest.Cluster().ID), 4)}, nil
}

func TestAnOwnerBuildsOnlyOnMarksThatFourPartiesHaveHeld(t *testing.T) {
	for _, state := range []freeze.State{{}, {Mark: freeze.Mark{3: 9}}, {Mark: freeze.Mark{3: 9}, Thawed: true}} {
		for _, signers := range []int{3, 4} {
			apitest.Virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
				s := &showing{cluster: cluster, state: state, signers: signers}
				co := cluster.Start(t, 1, apitest.Shared, func(cfg *apiserver.Config) { cfg.Freezer = s })
				c := connect(t, client.Access{Identity: cluster.Identity(t, cluster.Client)}, co)
				_, freezeErr := c.Freeze(t.Context(), "g", client.Target{})
				_, thawErr := c.Thaw(t.Context(), "g", client.Target{})
				if sound := signers == 4; s.tagged.Load() != sound || (freezeErr == nil) != sound || (thawErr == nil) != sound {
					t.Errorf("%+v, with %d signers: tagged %v; %v; %v", state, signers, s.tagged.Load(), freezeErr, thawErr)
				}
			})
		}
	}
}

// timing keeps a table, and has parties whose clocks differ from the owner's.
type timing struct {
	stranding
	skews  []time.Duration // by party
	replay bool            // their signatures are on another challenge
}

func (c *timing) States(ctx context.Context, q freeze.Query, a service.Approval) (service.Shown, error) {
	shown, err := c.stranding.States(ctx, q, a)
	if c.replay {
		a.Challenge = freeze.Mark{1}
	}
	for i, skew := range c.skews {
		clock := freeze.Clock{Party: ident.Party(i + 1), UnixMilli: time.Now().Add(skew).UnixMilli()}
		clock.Signature = freeze.Timed.Sign(c.cluster.Parties[i].Identity(), clock.Digest(c.cluster.Manifest.Cluster().ID, a.Challenge))
		shown.Clocks = append(shown.Clocks, clock)
	}
	return shown, err
}

func TestAnOwnersMarksGoByItsOwnClockUnlessFourPartiesSignThatItIsWrong(t *testing.T) {
	const h = time.Hour
	for name, c := range map[string]struct {
		skews  []time.Duration
		replay bool
		moved  time.Duration
	}{
		"it is slow":           {skews: []time.Duration{h, h, 9 * h, h}, moved: h},
		"it is fast":           {skews: []time.Duration{-h, -9 * h, -h, -h}, moved: -h},
		"three parties lie":    {skews: []time.Duration{h, h, h, 0}},
		"the fourth is hidden": {skews: []time.Duration{-h, -h, -h}},
		"they are replayed":    {skews: []time.Duration{-h, -h, -h, -h}, replay: true},
	} {
		apitest.Virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
			time.Sleep(time.Until(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)))
			parties := &timing{stranding: stranding{showing: showing{cluster: cluster, signers: 4}}, skews: c.skews, replay: c.replay}
			co := cluster.Start(t, 1, apitest.Shared, func(cfg *apiserver.Config) { cfg.Freezer = parties })
			owner := connect(t, client.Access{Identity: cluster.Identity(t, cluster.Client)}, co)
			want(t, second(owner.Freeze(t.Context(), "g", client.Target{})), nil)
			q := freeze.Query{Group: "g", Targets: []freeze.Target{{}}}
			at := func(off time.Duration) freeze.Mark {
				return q.Freezing(freeze.States{{}}, freeze.Nonce{}, time.Now().Add(c.moved+off)).Marks[0]
			}
			if mark := parties.table.States(&q)[0].Mark; !mark.After(at(-time.Minute)) || mark.After(at(time.Minute)) {
				t.Errorf("%s: the mark is %x, and should be near %x", name, mark, at(0))
			}
		})
	}
}

func TestAFreezeFitsTheSmallestRateLimit(t *testing.T) {
	apitest.Virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		co := cluster.Start(t, 1, func(cfg *apiserver.Config) { cfg.Freezer = &showing{cluster: cluster, signers: 4} })
		co.Server.SetBearers([]apiserver.Bearer{{Token: apitest.Token, Client: cluster.Client, RateLimit: 1}})
		c := configure(t, client.Config{Access: gateway, Timeout: 10 * time.Second}, co)
		for range 3 {
			want(t, second(c.Freeze(t.Context(), "g", client.Target{})), nil)
		}
	})
}

// overtaking loses the first change that it is sent, and meanwhile another owner freezes the key again.
type overtaking struct{ showing }

func (o *overtaking) Certify(ctx context.Context, ch freeze.Change, a service.Approval) (*freeze.Record, error) {
	later := freeze.Mark{3: 2}
	switch {
	case o.state.Mark != later:
		o.state.Mark = later
		return nil, &service.Refusal{Code: service.Retry}
	case ch.Marks[0] != later:
		return nil, &service.Refusal{Code: service.Conflict}
	}
	return o.showing.Certify(ctx, ch, a)
}

func TestAThawThatTriesAgainEndsNoLaterFreeze(t *testing.T) {
	apitest.Virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		o := &overtaking{showing{cluster: cluster, state: freeze.State{Mark: freeze.Mark{3: 1}}, signers: 4}}
		co := cluster.Start(t, 1, apitest.Shared, func(cfg *apiserver.Config) { cfg.Freezer = o })
		c := connect(t, client.Access{Identity: cluster.Identity(t, cluster.Client)}, co)
		if _, err := c.Thaw(t.Context(), "g", client.Target{}); !errors.Is(err, client.ErrConflict) || o.tagged.Load() {
			t.Errorf("the later freeze was thawed: %v; %v", o.tagged.Load(), err)
		}
	})
}

// stranding keeps a table. It refuses the first few changes after they are certified, and keeps their records.
type stranding struct {
	showing
	table    freeze.Table
	refusals int
	stranded []*freeze.Record
}

func (s *stranding) States(ctx context.Context, q freeze.Query, a service.Approval) (service.Shown, error) {
	s.state = s.table.States(&q)[0]
	return s.showing.States(ctx, q, a)
}

func (s *stranding) Store(ctx context.Context, r *freeze.Record, a service.Approval) (service.Changed, error) {
	if len(s.stranded) < s.refusals {
		s.stranded = append(s.stranded, r)
		return service.Changed{}, &service.Refusal{Code: service.Retry}
	}
	s.table.Apply(&r.Change)
	return s.showing.Store(ctx, r, a)
}

// The test's clock is before 2020, so it orders no marks.
func TestNoTryOfAFreezeOutlastsItsThaw(t *testing.T) {
	for _, bearer := range []bool{false, true} {
		apitest.Virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
			s := &stranding{showing: showing{cluster: cluster, signers: 4}, refusals: 40}
			mode, access := apitest.Shared, client.Access{Identity: cluster.Identity(t, cluster.Client)}
			if bearer {
				mode, access = func(*apiserver.Config) {}, gateway
			}
			c := configure(t, client.Config{Access: access, Timeout: time.Minute}, cluster.Start(t, 1, mode, func(cfg *apiserver.Config) { cfg.Freezer = s }))
			want(t, second(c.Freeze(t.Context(), "g", client.Target{})), nil)
			want(t, second(c.Thaw(t.Context(), "g", client.Target{})), nil)
			for i, r := range s.stranded {
				if s.table.Lacks(&r.Change) {
					t.Fatalf("bearer %v: try %d would freeze the key again", bearer, i)
				}
			}
		})
	}
}

// distant takes a round trip for each step. If it is cut off, it can certify nothing.
type distant struct {
	showing
	cutOff bool
}

const distantTrip = 850 * time.Millisecond

func (d *distant) States(ctx context.Context, q freeze.Query, a service.Approval) (service.Shown, error) {
	time.Sleep(distantTrip)
	return d.showing.States(ctx, q, a)
}

func (d *distant) Certify(ctx context.Context, ch freeze.Change, a service.Approval) (*freeze.Record, error) {
	if time.Sleep(distantTrip); d.cutOff {
		return nil, &service.Refusal{Code: service.Retry, Message: "too few parties"}
	}
	return d.showing.Certify(ctx, ch, a)
}

func (d *distant) Store(ctx context.Context, r *freeze.Record, a service.Approval) (service.Changed, error) {
	time.Sleep(distantTrip)
	return d.showing.Store(ctx, r, a)
}

func TestAFreezeAtDistantPartiesEndsAsItsFirstTryDoes(t *testing.T) {
	for _, bearer := range []bool{false, true} {
		for _, cutOff := range []bool{false, true} {
			apitest.Virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
				d := &distant{showing: showing{cluster: cluster, signers: 4}, cutOff: cutOff}
				mode, access := apitest.Shared, client.Access{Identity: cluster.Identity(t, cluster.Client)}
				if bearer {
					mode, access = func(*apiserver.Config) {}, client.Access{Token: apitest.Token}
				}
				c := configure(t, client.Config{Access: access, Timeout: time.Second}, cluster.Start(t, 1, mode, func(cfg *apiserver.Config) { cfg.Freezer = d }))
				began := time.Now()
				_, err := c.Freeze(t.Context(), "g", client.Target{})
				if took := time.Since(began); (err != nil) != cutOff || cutOff && took > 4*distantTrip {
					t.Errorf("bearer %v, cut off %v: after %v, %v", bearer, cutOff, took, err)
				}
			})
		}
	}
}

// starved parties serve one question at a time, and go on with those whose callers have been refused.
type starved struct {
	service.Freezer
	each           time.Duration
	mu             sync.Mutex
	freeAt         time.Time
	underWay, most int
}

func (s *starved) States(ctx context.Context, q freeze.Query, _ service.Approval) (service.Shown, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.freeAt = time.Now().Add(max(time.Until(s.freeAt), 0) + s.each)
	s.underWay++
	s.most = max(s.most, s.underWay)
	wait, patience := time.Until(s.freeAt), service.FreezePatience-time.Since(service.Began(ctx))
	s.mu.Unlock()
	time.Sleep(min(wait, patience))
	s.mu.Lock()
	if s.underWay--; wait > patience {
		return service.Shown{}, &service.Refusal{Code: service.Retry, Message: "too few parties"}
	}
	return service.Shown{States: make(freeze.States, len(q.Targets))}, nil
}

func TestALargeCallAboutFreezesGoesAtThePartiesPace(t *testing.T) {
	targets := make([]client.Target, 12*freeze.MaxItems)
	for i := range targets {
		binary.BigEndian.PutUint32(targets[i].Key[:], uint32(i))
	}
	for each, atOnce := range map[time.Duration]int{100 * time.Millisecond: 4, 2 * time.Second: 2, 7 * time.Second: 1} {
		apitest.Virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
			s := &starved{each: each}
			c := connect(t, gateway, cluster.Start(t, 1, func(cfg *apiserver.Config) { cfg.Freezer = s }))
			if _, err := c.Frozen(t.Context(), "g", targets...); err != nil || s.most < atOnce {
				t.Errorf("at %v a batch, with at most %d under way: %v", each, s.most, err)
			}
		})
	}
}
