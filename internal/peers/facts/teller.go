package facts

import (
	"cmp"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/peers/relay"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

// tellEvery spaces the news of freezes, which the parties mostly have, and hear from every coordinator.
const tellEvery = 500 * time.Millisecond

// Teller is a [relay.Relay] between a memo and the parties of one cell. Its methods are steps.
type Teller struct {
	*relay.Relay
	host   host.Host
	memo   *Memo
	reader Reader
	places map[ident.Peer]ident.Edition // in each party's log, which outlast its links

	cell     ident.Cell
	progress progress
	untold   []ident.Peer  // the links that await earlier epochs
	waitFrom time.Duration // when the first came up
	waited   bool          // it waits only once

	// What the relay has been given of the memo.
	filesVersion uint64
	head         ident.Edition
	tellAt       time.Duration
}

// NewTeller returns one with no links.
func NewTeller(h host.Host, m *manifest.Manifest, cell ident.Cell, memo *Memo) *Teller {
	t := &Teller{host: h, memo: memo, cell: cell, places: map[ident.Peer]ident.Edition{}}
	note := func() {
		if memo.AddFiles(t.History().Files(), t.All()); t.Source() != nil {
			memo.AddFiles([]*manifest.Manifest{t.Source()}, t.Earlier())
		}
	}
	t.Relay = relay.New(h, m, func(*policy.Signed) { note() })
	t.Revised = note
	t.reader = Reader{Host: h, Has: memo.has, Take: t.take, Passed: func(peer ident.Peer, place ident.Edition) { t.places[peer.Identity()] = place }}
	t.Tick()
	return t
}

// Latest is the furthest manifest that is known.
func (t *Teller) Latest() *manifest.Manifest {
	return cmp.Or(t.History().Successor(), t.History().Latest())
}

func (t *Teller) take(records [][]byte, done func(error)) {
	latest := t.Latest()
	var err error
	t.host.Work(host.Refill, func() { err = t.memo.AddFreezes(records, latest) }, func() { done(err) })
}

// Tick should be called a few times a second, or more.
func (t *Teller) Tick() {
	tell := len(t.untold) > 0 && !t.awaitsEarlier()
	if all, version := t.memo.Files(); version != t.filesVersion {
		t.filesVersion = version
		for i := range all {
			t.adopt(&all[i])
		}
	}
	if _, head := t.memo.Freezes(); head != t.head && (tell || t.host.Now() >= t.tellAt) {
		t.head, t.tellAt = head, t.host.Now()+tellEvery
		t.SetFreezes(head, head.Version)
	}
	for ; tell && len(t.untold) > 0; t.untold = t.untold[1:] {
		t.Relay.LinkUp(t.untold[0])
	}
	t.noteProgress()
	t.reader.Advance()
}

func (t *Teller) adopt(f *Files) {
	for _, m := range f.History.Files() {
		if !t.Examined(m.Edition()) {
			t.AdoptManifest(m)
		}
	}
	for _, s := range f.Policies {
		if s != nil {
			t.Adopt(s)
		}
	}
}

// LinkUp lists all that the memo has now, or once it has read the earlier epochs.
func (t *Teller) LinkUp(peer ident.Peer) {
	t.untold, t.waitFrom = append(t.untold, peer), cmp.Or(t.waitFrom, t.host.Now())
	t.Tick()
}

// LinkDown forgets a party.
func (t *Teller) LinkDown(peer ident.Peer) {
	t.untold = slices.DeleteFunc(t.untold, func(p ident.Peer) bool { return p == peer })
	t.Relay.LinkDown(peer)
	t.reader.LinkDown(peer)
}

// Receive reports whether a linked party's message was for the teller alone.
func (t *Teller) Receive(from ident.Peer, message wire.Message) bool {
	switch m := message.(type) {
	case *wire.Listing:
		t.reader.Listed(from, m.Freezes, t.places[from.Identity()])
	case *wire.FreezeReply:
		return t.reader.Receive(from, m)
	}
	return t.memo.Answer(t.host, from, message) || t.Relay.Receive(from, message)
}
