//go:build unprotected

package main

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/node/daemon"
	"keelway.example/oncesig/internal/party"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

// line is one record of the seats file: the incarnation, a seat that joined a
// reserve's panel, or a claim on one. Lanes and stamps are not worth keeping,
// since their stock and names end with the process.
type line struct {
	Incarnation *[32]byte        `json:",omitempty"`
	From        ident.Peer       `json:",omitzero"`
	Joined      *ident.Panel     `json:",omitempty"`
	Claimed     *wire.Withdrawal `json:",omitempty"`
}

// durable is the obvious design: a witness that writes down what it granted, and
// carries on after a restart. It is safe against crashes, and not against a restore.
type durable struct {
	host.Machine
	file    *os.File
	past    []line
	revived sync.Once
}

func seatsOnDisk(dir string) (daemon.Hooks, error) {
	path := filepath.Join(dir, "seats")
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return daemon.Hooks{}, err
	}
	d := &durable{}
	for record := range bytes.Lines(text) {
		if l := (line{}); json.Unmarshal(record, &l) == nil {
			d.past = append(d.past, l)
		}
	}
	if d.file, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err != nil {
		return daemon.Hooks{}, err
	}
	if len(d.past) == 0 {
		d.past = []line{{Incarnation: new([32]byte)}}
		rand.Read(d.past[0].Incarnation[:])
		d.write(d.past[0])
	}
	start := func(cfg safety.Config) *safety.Incarnation {
		return safety.Clone(cfg, (*seal.Key)(d.past[0].Incarnation))
	}
	return daemon.Hooks{Start: start, Machine: func(m host.Machine) host.Machine {
		d.Machine = m
		return d
	}}, nil
}

func (d *durable) write(l line) {
	if err := json.NewEncoder(d.file).Encode(l); err != nil {
		panic(err)
	}
}

// LinkUp is the first step that could touch a seat.
func (d *durable) LinkUp(peer ident.Peer) {
	d.revived.Do(func() { d.revive(d.Machine.(*party.Party).UnprotectedIncarnation()) })
	d.Machine.LinkUp(peer)
}

// Receive writes a claim down before its receipt can leave.
func (d *durable) Receive(from ident.Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.Join:
		if m.Panel.Kind == ident.KindReserve {
			d.write(line{From: from, Joined: &m.Panel})
		}
	case *wire.Withdrawal:
		d.write(line{From: from, Claimed: m})
	}
	d.Machine.Receive(from, message)
}

func (d *durable) revive(in *safety.Incarnation) {
	self, seats := in.Self().Incarnation, in.Seats()
	number := func(l line) uint64 {
		return l.Joined.Seats[slices.IndexFunc(l.Joined.Seats, func(s ident.Seat) bool { return s.Incarnation == self })].Number
	}
	joins := slices.DeleteFunc(slices.Clone(d.past), func(l line) bool { return l.Joined == nil })
	slices.SortFunc(joins, func(a, b line) int { return cmp.Compare(number(a), number(b)) })
	for _, l := range joins {
		for s := seats.Open(l.From, ident.KindReserve); s.Number() < number(l); s = seats.Open(l.From, ident.KindReserve) {
			seats.Drop(s)
		}
		seats.Join(l.From, *l.Joined)
	}
	for _, l := range d.past {
		if l.Claimed != nil {
			in.Witness(l.From, l.Claimed)
		}
	}
}
