package sim

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/testing/sim/ledger"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

// callLimit is how long a client waits for a call that blocks. It ends at no other timer's moment.
const callLimit = 3*time.Second + ms/2

// lastFreeze is what an owner keeps, to thaw a key later.
type lastFreeze struct {
	fact *ledger.Fact
	mark freeze.Mark
}

// visit is a call through a coordinator, by a client that has pinned the newest epoch that this one has.
type visit struct {
	*coordinatorRun
	via   ledger.Node
	era   *era
	cells []ledger.Cell // of that epoch
	all   []ledger.Cell // that the coordinator serves
}

func (s *saga) visit(n *node) visit {
	v := visit{coordinatorRun: n.run, via: n.Node, era: s.eras[n.manifest.Epoch()-1]}
	for _, m := range n.manifest.Signing() {
		v.all = append(v.all, s.cellsOf(m)...)
	}
	v.cells = s.cellsOf(n.manifest)
	return v
}

func (s *saga) cellsOf(m *manifest.Manifest) (cells []ledger.Cell) {
	for _, c := range m.Cells {
		cells = append(cells, s.cellOf(c.Number))
	}
	return cells
}

// approve tags a request.
func (v visit) approve(r interface {
	Digest(ident.ClusterID) ident.Digest
},
) service.Approval {
	a := service.Approval{Client: v.era.tagger.Client(), Epoch: v.era.Manifest.FirstCell}
	v.era.tagger.Tags(r.Digest(v.era.Manifest.Cluster().ID), &a.Tags)
	return a
}

// converse makes a call that blocks, and then has its outcome noted. The answer of a coordinator that has died is lost.
func (s *saga) converse(v visit, what string, call func(context.Context) error, note func(error)) {
	s.pending++
	s.outside(func() { time.Sleep(time.Microsecond) }) // so that no two calls' timers tie, since those fire in any order
	ctx, cancel := context.WithTimeout(service.Begin(v.ctx), callLimit)
	s.outside(func() {
		go func() {
			defer cancel()
			err := call(ctx)
			s.inside(func() {
				if s.pending--; v.ctx.Err() != nil {
					err = v.ctx.Err()
				}
				s.say("%v answers %s: %v", v.via, what, err)
				s.refusal = err
				note(err)
			})
		}()
	})
}

func refusedWith(err error, code service.Code) bool {
	refusal, is := errors.AsType[*service.Refusal](err)
	return is && refusal.Code == code
}

func (s *saga) createKey(n *node, label string) {
	v, r := s.visit(n), service.CreateKeys{Group: service.DefaultGroup, Labels: []string{label}}
	call := s.ledger.Call(v.via, v.cells[0])
	fact := s.ledger.Ask(ledger.Fact{Kind: ledger.Label, Epoch: v.era.number, Label: label, Call: call})
	var made service.Created
	var goesOn bool // without its client
	v.era.asked = true
	s.converse(v, "create "+label, func(ctx context.Context) (err error) {
		made, err = v.Keys().Create(ctx, r, v.approve(r))
		goesOn = errors.Is(ctx.Err(), context.DeadlineExceeded)
		return err
	}, func(err error) {
		if err != nil {
			if !goesOn {
				s.ledger.GiveUp(fact)
			}
			return
		}
		s.mark(KeyMade)
		s.keyOf[label] = made.Keys[0].ID
		s.judge(call.Named(label, made.Keys[0].ID.String()))
		s.ledger.Made(fact, made.Keys[0].ID.String(), v.via, v.cells[0])
	})
}

func (s *saga) findKey(n *node, label string) {
	v, r := s.visit(n), service.FindKey{Group: service.DefaultGroup, Label: label}
	call := s.ledger.Call(v.via, v.cells...)
	var found service.KeyInfo
	s.converse(v, "find "+label, func(ctx context.Context) (err error) {
		found, err = v.Keys().Find(ctx, r, v.approve(r))
		return err
	}, func(err error) {
		if err == nil {
			s.judge(call.Named(label, found.ID.String()))
		} else if refusedWith(err, service.UnknownKey) {
			s.judge(call.Unknown(label))
		}
	})
}

func queryOf(key ident.Key) freeze.Query {
	return freeze.Query{Group: service.DefaultGroup, Targets: []freeze.Target{{Key: key}}}
}

func (s *saga) showFreeze(n *node, key ident.Key) {
	v, q := s.visit(n), queryOf(key)
	call := s.ledger.Call(v.via, v.cells...)
	var shown service.Shown
	s.converse(v, fmt.Sprintf("frozen %.8s", key), func(ctx context.Context) (err error) {
		shown, err = v.States(ctx, q, v.approve(q))
		return err
	}, func(err error) {
		switch {
		case err != nil:
		case shown.States[0].Frozen():
			s.judge(call.Frozen(key.String()))
		default:
			s.judge(call.Thawed(key.String()))
		}
	})
}

func (v visit) change(ctx context.Context, ch freeze.Change) (service.Changed, error) {
	record, err := v.Certify(ctx, ch, v.approve(ch))
	if err != nil {
		return service.Changed{}, err
	}
	return v.Store(ctx, record, v.approve(ch))
}

func (s *saga) noteStopped(key ident.Key) {
	if !slices.Contains(s.stopped, key) {
		s.stopped = append(s.stopped, key)
	}
}

// conclude notes the outcome of a change.
func (s *saga) conclude(fact *ledger.Fact, err error, via ledger.Node, withstands int, cells []ledger.Cell) {
	if err != nil {
		s.ledger.GiveUp(fact)
		return
	}
	s.mark(Mark(fmt.Sprintf("%s confirmed in epoch %d", fact.Kind, fact.Epoch)))
	s.ledger.Confirm(fact, via, withstands, cells...)
}

func (s *saga) freezeKey(n *node, key ident.Key) {
	v, q, seed, at := s.visit(n), queryOf(key), s.newSeed(), s.wallClock()
	fact := s.ledger.Ask(ledger.Fact{Kind: ledger.Freeze, Epoch: v.era.number, Key: key.String()})
	s.noteStopped(key)
	var ch freeze.Change
	var done service.Changed
	s.converse(v, fmt.Sprintf("freeze %.8s", key), func(ctx context.Context) error {
		shown, err := v.States(ctx, q, v.approve(q))
		if err == nil {
			ch = q.Freezing(shown.States, freeze.Nonce(seed[:]), at)
			done, err = v.change(ctx, ch)
		}
		return err
	}, func(err error) {
		if s.conclude(fact, err, v.via, done.Withstands, v.all); err == nil {
			s.frozen[key] = lastFreeze{fact, ch.Marks[0]}
		}
	})
}

// heap freezes paths that no call asks about, in records of a page each.
func (s *saga) heap(n *node) {
	const pages, paths = 30, 100
	for range pages {
		v, q, at := s.visit(n), freeze.Query{Group: service.DefaultGroup}, s.wallClock()
		for range paths {
			s.names++
			q.Targets = append(q.Targets, freeze.Target{Key: s.keyOf["second"], Path: fmt.Sprintf("%0128d", s.names)})
		}
		fact := s.ledger.Ask(ledger.Fact{Kind: ledger.Freeze, Epoch: v.era.number, Key: "paths"})
		s.converse(v, "heap", func(ctx context.Context) error {
			_, err := v.change(ctx, q.Freezing(make(freeze.States, paths), freeze.Nonce{}, at))
			return err
		}, func(error) { s.ledger.GiveUp(fact) })
		if s.runUntil(2*callLimit, func() bool { return s.pending == 0 }); s.refusal != nil {
			return
		}
	}
}

func (s *saga) thawKey(n *node, key ident.Key) {
	last, known := s.frozen[key]
	if !known {
		return
	}
	v := s.visit(n)
	fact := s.ledger.Ask(ledger.Fact{Kind: ledger.Thaw, Epoch: v.era.number, Key: key.String(), Ends: last.fact})
	var done service.Changed
	s.converse(v, fmt.Sprintf("thaw %.8s", key), func(ctx context.Context) (err error) {
		done, err = v.change(ctx, freeze.Change{Query: queryOf(key), Thaw: true, Marks: []freeze.Mark{last.mark}})
		return err
	}, func(err error) { s.conclude(fact, err, v.via, done.Withstands, v.all) })
}

func (s *saga) disable(e *era, key ident.Key) {
	s.amend(e, func(r *policy.Rules) { r.Disabled = append(r.Disabled, key) })
}

func (s *saga) enable(e *era, key ident.Key) {
	s.ledger.Lift(func(f *ledger.Fact) bool { return f.Key == key.String() })
	if newest := s.eras[len(s.eras)-1]; e != newest {
		newest.enabled = slices.DeleteFunc(newest.enabled, func(k ident.Key) bool { return k == key })
	} else if e.number > 1 && e.Policies[0].Disables(key) && s.eras[0].Policies[0].Disables(key) {
		e.enabled = append(e.enabled, key)
	}
	s.amend(e, func(r *policy.Rules) {
		r.Disabled = slices.DeleteFunc(r.Disabled, func(k ident.Key) bool { return k == key })
	})
}

// amend has every operator of an epoch change its policy, and install that.
func (s *saga) amend(e *era, edit func(*policy.Rules)) {
	for p := range s.cluster.Everyone().All() {
		s.check(e.Amend(p, edit))
	}
	for _, n := range s.nodes {
		if n.Cell.Epoch == e.number {
			s.installPolicy(n, e.Policies[n.Number-1])
		}
	}
}

// revokeKey disables a key in every epoch that a coordinator serves, and runs `policy await` there.
func (s *saga) revokeKey(n *node, key ident.Key) {
	v := s.visit(n)
	fact := s.ledger.Ask(ledger.Fact{Kind: ledger.Revocation, Epoch: v.era.number, Key: key.String(), Overruled: slices.Contains(v.era.enabled, key)})
	s.noteStopped(key)
	epochs := n.manifest.Signing()
	for _, m := range epochs {
		s.disable(s.eras[m.Epoch()-1], key)
	}
	withstands := s.t - 1
	s.converse(v, fmt.Sprintf("await %.8s", key), func(ctx context.Context) error {
		for i, m := range epochs {
			state, firmly, err := v.await(ctx, m, key)
			if err != nil {
				return err
			}
			if i == 0 && state.Any(func(h *policy.Holding) bool { return h.Succeeded }) {
				return errors.New("this epoch has a successor")
			}
			withstands = min(withstands, firmly)
		}
		return nil
	}, func(err error) { s.conclude(fact, err, v.via, withstands, v.all) })
}

// await waits until a revocation withstands a hostile host in one epoch.
func (v visit) await(ctx context.Context, m *manifest.Manifest, key ident.Key) (*oncall.State, int, error) {
	for {
		state, err := oncall.Latest(ctx, v, oncall.Question{Epoch: m, Policies: true})
		if err != nil {
			return nil, 0, err
		}
		state.History, _ = state.History.With(m)
		if withstands := state.Revocation(func(p *policy.Signed) bool { return p.Disables(key) }).Withstands(); withstands > 0 {
			return state, withstands, nil
		}
		time.Sleep(200 * ms)
	}
}

// SignedState implements oncall.Asker.
func (v visit) SignedState(ctx context.Context, r *pb.GetSignedStateRequest) (*pb.SignedState, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	state, err := v.Poll(ctx, ident.ClusterID(r.Epoch), policy.Challenge(r.Challenge))
	reply := new(pb.SignedState)
	for _, ack := range state.Acknowledgements {
		reply.Acknowledgements = append(reply.Acknowledgements, &pb.PartyFile{Cell: uint32(ack.Cell), Party: uint32(ack.Party), Signed: ack.Signed})
	}
	for _, m := range state.Revisions {
		reply.Manifests = append(reply.Manifests, string(m.Bytes()))
	}
	for _, signed := range state.Policies {
		reply.Policies = append(reply.Policies, &pb.PartyFile{Party: uint32(signed.Party()), Signed: signed.Bytes()})
	}
	return reply, err
}

// probe is a request to sign.
type probe struct {
	service.Call
	answer func()
}

// Answer implements service.Caller.
func (p *probe) Answer(*service.Call) { p.answer() }

// sign asks for a signature under a new ID with a stamp, and passes then any refusal.
func (s *saga) sign(n *node, stamp ident.Stamp, key ident.Key, then func(*service.Refusal)) {
	cell := s.cellOf(stamp.Cell)
	e, call := s.eras[cell.Epoch-1], s.ledger.Call(n.Node, cell)
	s.names++
	p := &probe{Call: service.Call{
		Client: e.tagger.Client(), ID: ident.RequestID{Stamp: stamp, Name: fmt.Sprint("job-", s.names)}, Key: key, Message: fmt.Append(nil, "pay ", s.names),
	}}
	p.Caller, p.MessageHash = p, sha256.Sum256(p.Message)
	e.tagger.Tags(approval.Sign(e.Manifest.Cluster().ID, p.ID, key, "", p.MessageHash), &p.Tags)
	p.answer = func() {
		s.say("%v answers sign %.8s in %v: %v", n, key, cell, p.Refusal)
		switch {
		case p.Refusal == nil:
			s.signed++
			s.require(ed25519.Verify(key[:], p.Message, p.Signature[:]), "a signature is not valid")
			s.judge(call.Signed(key.String()))
		case p.Refusal.Code == service.Denied:
			s.mark(Denied)
			s.judge(call.Denied(key.String()))
		case p.Refusal.Code == service.UnknownKey:
			s.judge(call.Unknown(key.String()))
		}
		then(p.Refusal)
	}
	s.outside(func() { n.run.Submit([]*service.Call{&p.Call}) })
}

// stampsOf is one from each cell that has given the coordinator one. A client may hold any of them.
func stampsOf(n *node) (stamps []ident.Stamp) {
	for _, st := range n.run.stations {
		if st.coordinator != nil && !st.dead {
			if stamp, ok := st.coordinator.Stamp(); ok {
				stamps = append(stamps, stamp)
			}
		}
	}
	return stamps
}

// probeOften keeps asking for the keys that were stopped, so that a short gap shows too.
func (s *saga) probeOften() {
	s.after(s.upTo(200*ms), s.probeOften)
	for _, n := range s.runningCoordinators() {
		if stamps := stampsOf(n); len(stamps) > 0 && len(s.stopped) > 0 {
			s.sign(n, pick(s.world, stamps...), pick(s.world, s.stopped...), func(*service.Refusal) {})
		}
	}
}

func (s *saga) runningCoordinators() []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.run == nil })
}
