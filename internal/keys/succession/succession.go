// Package succession is a party's side of handing keys from one epoch to the next, as an old
// party and as a new one (rules 21 to 24). Package handover carries the messages.
//
// An operator of an unfinished epoch can sign a further successor only on evidence that the handover
// never ended, even with --offline. Either four old parties say that it never began, or four parties
// of the unfinished epoch say that they still await its end, and no party says otherwise. A party that
// has lost its disk counts for neither.
package succession

import (
	"errors"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/catchup"
	"keelway.example/oncesig/internal/keys/create"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

// carryQuota bounds one coordinator's unanswered steps of a handover, which are large.
const carryQuota = 32

// Config is what a Party needs.
type Config struct {
	Self     ident.Peer
	Manifest *manifest.Manifest
	Member   *dkg.Member
	Store    *store.Store
	Roster   func(*manifest.Manifest) *dkg.Roster
	Gate     func() *policy.Gate // nil while the party is starting or once it is retired
	Closing  func()              // called when the party stops making keys
	Stalled  func(detail string)
	// BeforeDealing, if not nil, is called before the first share goes to a successor. An error stops that.
	BeforeDealing func(successor *manifest.Manifest, done func(error))
	// Shown, if not nil, passes a courier's successor on to the other parties and cells.
	Shown func(successor *manifest.Manifest)
	// TwinKnows, if not nil, reports whether the party's twin in a cell has a successor's manifest on disk.
	TwinKnows func(ident.Cell) bool
	// FreezesCarried, if not nil, reports whether every party of a successor has this one's freezes (rule 36).
	FreezesCarried func(successor ident.Cluster) bool
	// FreezesUnheard, if not nil, is the peers whose freezes the party has not had since it started.
	FreezesUnheard func() ident.PartySet
	// MayLeave passes done an error if a courier's tallies, or any coordinator's, show that the party has lost keys or freezes (rule 41).
	MayLeave func(courier ident.Peer, noted wire.Tallies, done func(error))
	// Forgotten is an error while labels that have keys may seem free, and names a loss that a coordinator proves.
	Forgotten func() error
	// Unstored, if not nil, is all that the party's disk may lack (rule 37).
	Unstored func() []status.Gap
}

// Party takes the steps of a handover. Its methods are steps.
type Party struct {
	Config
	// Copier must be set before the first step.
	Copier *catchup.Copier

	host     host.Host
	carrying map[ident.Peer]int // unanswered steps, for each identity
	summed   sum

	giver
	receiver
}

// Open reads how far any handover has come. It blocks.
func Open(h host.Host, d host.Disk, cfg Config) *Party {
	p := &Party{Config: cfg, host: h, carrying: map[ident.Peer]int{}}
	p.openGiver(d)
	p.openReceiver()
	return p
}

// SetManifest takes a later revision.
func (p *Party) SetManifest(m *manifest.Manifest) { p.Manifest = m }

// Closed says why those labels may have no new key, or with no labels why none may. Otherwise it is nil.
func (p *Party) Closed(group string, labels []string) error {
	switch {
	case p.closed:
		return errClosed
	case p.Store.Marked(store.PassedOver):
		return errPassedOver
	}
	if err := p.Lacking(); err != nil {
		return err
	}
	if i := slices.IndexFunc(labels, func(label string) bool { return p.HeldBack(group, label) }); i >= 0 {
		return fmt.Errorf("the last epoch may have a key for label %.130q, so it gets no other until that epoch is retired; "+
			"run `oncesig succession run` again with every old party up", labels[i])
	}
	return nil
}

// replier answers one step of a handover, and must be called exactly once.
type replier func(wire.HandoverReply)

func (r replier) run() create.Responder {
	return func(reply wire.RunReply) { r(wire.HandoverReply{RunReply: reply}) }
}

// Receive takes a step of a handover from a coordinator. It ignores other messages.
func (p *Party) Receive(from ident.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Will:
		p.step(from, m.Ticket, func(r replier) { p.declare(from, m, r) })
	case *wire.Vet:
		p.step(from, m.Ticket, func(r replier) { p.vet(m, r) })
	case *wire.Bequeath:
		p.step(from, m.Ticket, func(r replier) { p.deal(m, r) })
	case *wire.HeldQuery:
		p.step(from, m.Ticket, func(r replier) { p.held(m, r) })
	case *wire.Inherit:
		p.step(from, m.Ticket, func(r replier) { p.inherit(m, r) })
	case *wire.Close:
		p.step(from, m.Ticket, func(r replier) { p.close(m, r.run()) })
	}
}

func (p *Party) step(from ident.Peer, ticket wire.Ticket, step func(replier)) {
	reply := replier(func(r wire.HandoverReply) {
		p.carrying[from.Identity()]--
		r.Ticket = ticket
		p.host.Send(from, &r)
	})
	switch p.carrying[from.Identity()]++; {
	case p.carrying[from.Identity()] > carryQuota:
		reply.run().Refuse(wire.KeyLater, errors.New("it is overloaded"))
	case p.Gate() == nil:
		reply.run().Refuse(wire.KeyLater, errors.New("it is starting, or has been retired"))
	case !p.Copier.Makes():
		reply.run().Refuse(wire.KeyFailed, fmt.Errorf("by its manifest, cell %d takes part in a handover, and it is in cell %d", p.Copier.Maker(), p.Self.Cell))
	default:
		step(reply)
	}
}

// sumUp passes done the estate that the party's keys make for an epoch: all of them
// for its successor, and for its own epoch, those that it has inherited.
func (p *Party) sumUp(epoch *dkg.Roster, reply create.Responder, done func(dkg.Estate)) {
	s := &p.summed
	switch {
	case s.waiters != nil:
		s.waiters = append(s.waiters, func(error) { p.sumUp(epoch, reply, done) })
		return
	case s.epoch == epoch.Cluster.ID && s.runs == p.Store.Total():
		done(s.estate)
		return
	}
	runs := p.Store.Total()
	keys := epoch.NewEstateSum()
	s.waiters = append(s.waiters, func(err error) {
		if err != nil {
			reply.Refuse(wire.KeyLater, err)
			return
		}
		*s = sum{epoch: epoch.Cluster.ID, runs: runs, estate: keys.Estate()}
		done(s.estate)
	})
	p.Store.EachKey(epoch.Cluster.ID == p.Member.Cluster.ID, keys.Add, func(err error) {
		waiters := s.waiters
		s.waiters = nil
		for _, waiter := range waiters {
			waiter(err)
		}
	})
}

// sum is the last result of sumUp.
type sum struct {
	epoch   ident.ClusterID
	runs    int
	estate  dkg.Estate
	waiters []func(error) // for the next, which reads every key
}
