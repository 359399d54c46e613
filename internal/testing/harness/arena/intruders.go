package arena

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/process"
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/daemon"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/hostile"
)

var silent = slog.New(slog.DiscardHandler)

// station is a machine that runs in the harness itself, on real links.
type station struct {
	*process.Process
	net   *transport.Network
	close func()
}

// connect builds a machine in its first step, and dials the given parties as self.
func (a *Arena) connect(self ident.Peer, own transport.Secret, reached []*Party, build func(*station) host.Machine) (*station, error) {
	credentials, err := transport.NewCredentials(own)
	if err != nil {
		return nil, err
	}
	m := a.layout.Cluster.Manifest
	s := &station{net: transport.New(self, credentials, m, silent)}
	s.Process = process.New(s.net, silent)
	s.close = a.onClose(func() {
		s.net.Close()
		s.Stop()
	})
	var machine host.Machine
	s.Step(func() { machine = build(s) })
	s.net.Start(s, machine)
	s.net.Update(m, daemon.Targets(m.Cells, self, a.routes(reached)))
	return s, nil
}

// cheat serves the public API from a dishonest coordinator.
type cheat struct {
	step func(func())
	*coordinator.Coordinator
}

func (c *cheat) Submit(calls []*service.Call) { c.step(func() { c.Coordinator.Submit(calls) }) }

func (c *cheat) Flush(context.Context) { c.step(c.Coordinator.Flush) }

func (c *cheat) Stamps() (stamps service.Stamps) {
	if stamp, open := c.Stamp(); open {
		stamps.Add(stamp, service.Lots)
	}
	return stamps
}

func (*cheat) Outage(ident.Cell) time.Duration { return 0 }

func (*cheat) Pace() (next, period time.Duration) { return 0, 0 }

func (*cheat) Status(context.Context) (*status.Cluster, error) { return nil, errors.ErrUnsupported }

// Cheat starts a dishonest coordinator, number 1, which reaches only the given
// parties and reads every receipt that passes between any.
func (a *Arena) Cheat(cfg hostile.CoordinatorConfig, reached ...*Party) (*Coordinator, error) {
	node, m, own := a.layout.Coordinators[0], a.layout.Cluster.Manifest, a.layout.Cluster.Coordinators[0]
	self := node.Peer
	rand.Read(self.Incarnation[:])
	var signer cheat
	var tricks *hostile.Coordinator
	s, err := a.connect(self, own, reached, func(s *station) host.Machine {
		tricks = hostile.NewCoordinator(s, cfg)
		signer = cheat{s.Step, coordinator.New(tricks, coordinator.Config{Manifest: m, Self: self})}
		return tricks.Wrap(signer.Coordinator)
	})
	if err != nil {
		return nil, err
	}
	a.Record.edit(func(r *Record) {
		r.overhear = func(issuer, recipient ident.Peer, m *wire.Receipt) {
			s.Step(func() { tricks.Overhear(issuer, recipient, m) })
		}
	})
	listener, err := net.Listen("tcp", node.Address)
	if err != nil {
		return nil, err
	}
	server := apiserver.New(apiserver.Config{Manifest: m, Signer: &signer, Secret: own})
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) }) // the client notices a failure
	return &Coordinator{node: node, Stop: a.onClose(func() {
		now, cancel := context.WithCancel(context.Background())
		cancel()
		_ = server.Shutdown(now) // it says that calls were cut short
		serving.Wait()
		s.close()
	})}, nil
}

// OldestChunk waits for the victim's next survey of its reserve, and returns a
// draw of the first chunk that it lists.
func (a *Arena) OldestChunk(ctx context.Context) (*wire.Withdrawal, error) {
	var survey *wire.Survey
	a.Record.edit(func(r *Record) { r.surveys[Victim] = nil })
	err := Await(ctx, "a survey of the reserve", func() bool {
		a.Record.edit(func(r *Record) { survey = r.surveys[Victim] })
		return survey != nil && len(survey.Spans) > 0
	})
	if err != nil {
		return nil, err
	}
	return &wire.Withdrawal{Kind: wire.ClaimDraw, Panel: survey.Panel, Spans: survey.Spans[:1]}, nil
}

// insistent asks each peer that it meets for a draw.
type insistent struct {
	host.Host
	draw     *wire.Withdrawal
	answered ident.PartySet
}

func (i *insistent) LinkUp(peer ident.Peer) {
	if !i.answered.Has(peer.Party) {
		i.Send(peer, i.draw)
	}
}

func (*insistent) LinkDown(ident.Peer) {}

func (i *insistent) Receive(from ident.Peer, m wire.Message) {
	if m.Type() == wire.TypeReceipt {
		i.answered = i.answered.With(from.Party)
	}
}

// Insist puts a draw to all the victim's witnesses in its name. A restored party
// asks first what is left, and so by itself would seldom be refused a draw.
func (a *Arena) Insist(ctx context.Context, draw *wire.Withdrawal) error {
	self, machine := ident.Peer{Party: Victim}, &insistent{draw: draw}
	rand.Read(self.Incarnation[:])
	s, err := a.connect(self, a.layout.Cluster.Parties[Victim-1], a.Everyone(), func(s *station) host.Machine {
		machine.Host = s
		return machine
	})
	if err != nil {
		return err
	}
	defer s.close()
	return Await(ctx, "the witnesses to answer a draw", func() (all bool) {
		s.Step(func() { all = machine.answered.Len() == len(a.layout.Parties)-1 })
		return all
	})
}
