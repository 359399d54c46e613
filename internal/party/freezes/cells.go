package freezes

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

// A freeze succeeds without a cell that the manifest does not list, or a lost cell would block it for good.
// So a party of a removed cell signs only while it is linked to a listed twin, which hands it each change before
// acknowledging that. And one whose cell may have been unlisted first copies the log of one that missed nothing.

const (
	listedName, listedKind = "policies/freezes.listed", "freezes listed v1"
	handedName, handedKind = "policies/freezes.handed", "freezes handed v1"

	callWait   = 2 * time.Second
	vouchEvery = 250 * time.Millisecond
)

var (
	errRemoved  = errors.New("its cell was removed, and it hears no listed cell that could tell it of frozen keys")
	errRelisted = errors.New("keys may have been frozen while its cell was not listed; start a cell that stayed (docs/runbook.md#party-not-ready)")
)

type membership struct {
	listed                 uint64 // the revision up to which no freeze has passed the party over
	handed                 uint64 // the last under which a twin had every key
	listedFile, handedFile revisionFile
	vouchAt                time.Duration
	calls                  map[wire.Ticket]call
}

// call awaits another party's answer.
type call struct {
	to   ident.Peer
	done func(error)
}

// passedOver is an error if a freeze may succeed, or have succeeded, without the party's cell.
func (k *Keeper) passedOver() error {
	m := k.cfg.Revision()
	switch {
	case k.stayed(m):
		return nil
	case m.Cell(k.cfg.Self.Cell) != nil:
		return errRelisted
	case !slices.ContainsFunc(k.sources, func(s *source) bool { return s.informs && m.Cell(s.Cell) != nil }):
		return errRemoved
	}
	return nil
}

// stayed reports whether every revision after k.listed, up to m, is known to list the party's cell.
func (k *Keeper) stayed(m *manifest.Manifest) bool {
	since, is := m.ListedSince(k.cfg.Self.Cell)
	return is && since <= k.listed+1
}

// vouchedFor reports whether the party has the log of a twin that missed nothing up to a revision, or those of t such peers.
// So before a lane signs, t twins know that its cell is listed, and theirs no longer calls its request IDs unknown.
func (k *Keeper) vouchedFor(revision uint64) bool {
	var peers ident.PartySet
	for _, s := range k.sources {
		switch {
		case s.vouched < revision:
		case s.Cell != k.cfg.Self.Cell:
			return true
		default:
			peers = peers.With(s.Party)
		}
	}
	if k.alone() { // any t parties must be able to sign, and there is no twin to wait for
		peers = peers.With(k.cfg.Self.Party)
	}
	return peers.Len() >= k.cfg.Cluster.Threshold
}

func (k *Keeper) alone() bool { return len(k.cfg.Revision().Cells) == 1 }

// heir reports whether the party's cell is the only one, and was added. If it has no key, the others may have been removed too soon.
func (k *Keeper) heir() bool { return k.alone() && !k.cfg.Revision().Original(k.cfg.Self.Cell) }

// PassedOver reports whether the party may have keys without their freezes, and so must hand none on.
func (k *Keeper) PassedOver() bool { return k.passedOver() != nil }

func (k *Keeper) hadATwinsLog() bool {
	for party := range k.level {
		if party.Cell != k.cfg.Self.Cell {
			return true
		}
	}
	return false
}

func (k *Keeper) followRevisions() {
	m := k.cfg.Revision()
	for _, s := range k.sources {
		current := s.revision <= max(m.Revision, k.cfg.SyncedRevision()) // or else this cell may have been removed long ago
		s.informs = s.informs || s.level && current && m.Cell(s.Cell) != nil && k.stayed(m)
	}
	k.handed = max(k.handed, k.cfg.TwinWholeAt())
	k.save(&k.handedFile, k.handed)
	switch {
	case m.Cell(k.cfg.Self.Cell) == nil:
		k.askToVouch(m.Revision, func(s *source) bool { return !s.informs && m.Cell(s.Cell) != nil })
	case m.Original(k.cfg.Self.Cell): // which the manifest shows by itself
		k.listed = max(k.listed, m.Revision)
		return
	case k.stayed(m) || k.vouchedFor(m.Revision):
		k.listed = max(k.listed, m.Revision)
	default:
		k.askToVouch(m.Revision, func(*source) bool { return true })
	}
	k.save(&k.listedFile, k.listed)
}

func (k *Keeper) askToVouch(revision uint64, whom func(*source) bool) {
	if k.cfg.Host.Now() < k.vouchAt {
		return
	}
	k.vouchAt = k.cfg.Host.Now() + vouchEvery
	for _, s := range k.sources {
		if !whom(s) {
			continue
		}
		step := wire.FreezeVouch
		if k.leftTooSoon() || k.restoredInNewCell() {
			step = wire.FreezeVouchToFill
		}
		k.callParty(s.Peer, wire.FreezeCall{Step: step, After: ident.Edition{Version: revision}}, func(err error) {
			if err == nil && s.vouched < revision {
				k.await(s, func() { s.vouched, s.informs = max(s.vouched, revision), true })
			}
		})
	}
}

// leftTooSoon reports whether the party saw no twin have the keys, from the last revision that listed it on.
// An empty cell cannot tell whether it has had keys, and frozen some, but the cell that filled it can.
func (k *Keeper) leftTooSoon() bool {
	return k.cfg.Revision().Cell(k.cfg.Self.Cell) == nil && k.handed < k.listed
}

// restoredInNewCell reports whether the party waits only because of [AwaitTwin]. Its twins may be waiting for its keys.
func (k *Keeper) restoredInNewCell() bool { return k.listed == 0 }

// mayBeFilledBy reports whether the party takes the word of another, under some revision, that it has missed nothing.
func (k *Keeper) mayBeFilledBy(other ident.Peer, revision uint64) bool {
	m := k.cfg.Revision()
	return k.heir() || m.Cell(other.Cell) != nil && revision == m.Revision
}

func (k *Keeper) vouch(to ident.Peer, revision uint64, toFill bool, reply replier) {
	switch {
	case k.cfg.SyncedRevision() < revision || !k.stayed(k.cfg.Revision()):
		reply.refuse(wire.FreezeLater, errors.New("it does not know its cell to be listed in that revision"))
	case to.Cell == k.cfg.Self.Cell && !k.alone() && !k.hadATwinsLog(): // an empty disk has no record of an absence
		reply.refuse(wire.FreezeLater, errors.New("it has not heard from another cell"))
	case k.cfg.Unfilled() && (!toFill || !k.mayBeFilledBy(to, revision)):
		reply.refuse(wire.FreezeLater, errors.New("it has yet to copy the keys, and their freezes"))
	case len(k.unwritten) > 0 || to.Cell != k.cfg.Self.Cell && k.Behind():
		reply.refuse(wire.FreezeLater, errBehind)
	default:
		reply(wire.FreezeReply{})
	}
}

// passOn calls done with nil once every linked twin in a removed cell has the records.
func (k *Keeper) passOn(records [][]byte, done func(error)) {
	waiting := 1
	var failure error
	hear := func(err error) {
		failure = cmp.Or(failure, err)
		if waiting--; waiting == 0 {
			done(failure)
		}
	}
	for _, twin := range k.cfg.Linked() {
		if twin.Cell == k.cfg.Self.Cell || k.cfg.Revision().Cell(twin.Cell) != nil {
			continue
		}
		waiting++
		k.callParty(twin, wire.FreezeCall{Step: wire.FreezeStore, Records: records}, func(err error) {
			if err != nil {
				err = fmt.Errorf("its twin in the removed cell %d still runs, and lacks the change; stop it if this lasts: %w", twin.Cell, err)
			}
			hear(err)
		})
	}
	hear(nil)
}

func (k *Keeper) callParty(to ident.Peer, m wire.FreezeCall, done func(error)) {
	ticket := host.NewTicket(k.cfg.Host)
	m.Ticket = ticket
	k.calls[ticket] = call{to, done}
	k.cfg.Host.Send(to, &m)
	k.cfg.Host.After(callWait, func() {
		k.endCall(to, &wire.FreezeReply{Ticket: ticket, Verdict: wire.FreezeLater, Detail: "it has not answered"})
	})
}

func (k *Keeper) endCall(from ident.Peer, m *wire.FreezeReply) {
	c, open := k.calls[m.Ticket]
	if !open || c.to != from {
		return
	}
	delete(k.calls, m.Ticket)
	if m.Verdict != wire.FreezeDone {
		c.done(errors.New(m.Detail))
		return
	}
	c.done(nil)
}

// revisionFile holds the number of one revision.
type revisionFile struct {
	name, kind string
	onDisk     uint64
	saving     bool
}

func (k *Keeper) loadListed() {
	k.listedFile, k.handedFile = revisionFile{name: listedName, kind: listedKind}, revisionFile{name: handedName, kind: handedKind}
	k.handed, _ = k.load(&k.handedFile)
	var found bool
	if k.listed, found = k.load(&k.listedFile); !found {
		k.listed = k.cfg.LastListed()
	}
}

func (k *Keeper) load(f *revisionFile) (revision uint64, found bool) {
	sealed, _ := k.cfg.Disk.Read(f.name) // nothing does not open
	plain, err := k.cfg.Box.Open(nil, f.kind, nil, sealed)
	if found = err == nil && len(plain) == 8; found {
		f.onDisk = binary.BigEndian.Uint64(plain)
	}
	return f.onDisk, found
}

func (k *Keeper) save(f *revisionFile, revision uint64) {
	if revision == f.onDisk || f.saving {
		return
	}
	f.saving = true
	var err error
	k.cfg.Host.Work(host.IO, func() {
		err = k.cfg.Disk.Replace(f.name, k.cfg.Box.Seal(nil, f.kind, nil, binary.BigEndian.AppendUint64(nil, revision)))
	}, func() {
		if err != nil {
			k.cfg.Host.Log().Warn("a note on freezes cannot be written", "file", f.name, "err", err)
			k.cfg.Host.After(longestWait, func() { f.saving = false })
			return
		}
		f.saving, f.onDisk = false, revision
	})
}
