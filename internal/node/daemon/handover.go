package daemon

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/seen"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/keys/handover"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// HandOver carries every key to a successor, in the name of a coordinator that
// both epochs list. It tells report how far it has come, until it or ctx ends.
func HandOver(ctx context.Context, cfg *config.Coordinator, successor *manifest.Manifest, gone ident.PartySet, report func(handover.Progress)) error {
	if successor.Predecessor == nil || successor.Retired {
		return errors.New("the manifest is of no successor whose predecessor still runs")
	}
	if err := successor.Follows(successor.Source()); err != nil {
		return err
	}
	// The parties check this too, but those that the successor names may be gone.
	installed, err := manifest.Load(cfg.Manifest)
	if err == nil {
		err = successor.UpholdsAll(installed)
	}
	if err != nil {
		return err
	}
	self, err := secret.LoadCoordinator(cfg.Secret)
	if err != nil {
		return err
	}
	if err := errors.Join(self.Check(successor), self.Check(successor.Source())); err != nil {
		return fmt.Errorf("both epochs must list the coordinator: %w", err)
	}
	credentials, err := transport.NewCredentials(self)
	if err != nil {
		return err
	}
	note, err := seen.Load(cfg.KeysNote())
	if err != nil {
		return err
	}
	_ = note.Merge(cfg.KeysNoteIn(unitState)) // which may be another user's
	open := func(m *manifest.Manifest) *station {
		peer := ident.Peer{Cell: m.Cells[0].Number, Coordinator: self.Number}
		rand.Read(peer.Incarnation[:])
		return newStation(peer, credentials, m, &cfg.Node, slog.New(slog.DiscardHandler))
	}
	b := &bridge{old: open(successor.Source()), station: open(successor)}
	defer b.close()
	defer b.old.close()
	b.Step(func() { b.courier = handover.New(b, successor, handover.Old{Gone: gone, Facts: note.Facts}) })
	b.net.Start(b, b.courier)
	b.old.net.Start(b.old, b)
	b.follow(successor)
	b.old.follow(successor.Source())
	for ticks := time.Tick(100 * time.Millisecond); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
		}
		progress := ask(b.station, b.courier.Progress)
		if report(progress); progress.Ended {
			return nil
		}
	}
}

// unitState is the STATE_DIRECTORY of the supplied unit, which a command that is run by hand does not get.
const unitState = "/var/lib/oncesig-coordinator"

// bridge is the courier's host, and the old station's machine. A step of the old
// station may wait for one of the new, so never the reverse.
type bridge struct {
	*station
	old     *station
	courier *handover.Courier
}

var _ host.Host = (*bridge)(nil)

func (b *bridge) Send(to ident.Peer, m wire.Message) {
	if to.Cell == b.self.Cell {
		b.station.Send(to, m)
		return
	}
	own, _ := wire.Decode(wire.Append(nil, m)) // it was just encoded
	go b.old.Step(func() { b.old.Send(to, own) })
}

func (b *bridge) LinkUp(peer ident.Peer)   { b.Step(func() { b.courier.LinkUp(peer) }) }
func (b *bridge) LinkDown(peer ident.Peer) { b.Step(func() { b.courier.LinkDown(peer) }) }

func (b *bridge) Receive(from ident.Peer, m wire.Message) {
	if t := m.Type(); t.AboutKeys() || t == wire.TypeListing || t == wire.TypeMarkCopy || t == wire.TypeMarksKept {
		b.Step(func() { b.courier.Receive(from, m) })
	}
}
