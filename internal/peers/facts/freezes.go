package facts

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest"
)

// MaxBytes bounds a memo's records of freezes (rule 33).
const MaxBytes = 4 << 20

var errUncertified = errors.New("a record lacks the certificate of a known epoch")

// freezes is a log of freezes and thaws at one moment.
type freezes struct {
	table   *freeze.Table
	records [][]byte        // in the order that they came
	places  []ident.Edition // of each: how many there are up to it, and a hash of those
	byName  *sync.Map
	bytes   int
}

func newFreezes() freezes { return freezes{table: new(freeze.Table), byName: new(sync.Map)} }

func (m *Memo) log() freezes {
	if f := m.freezes.Load(); f != nil {
		return *f
	}
	return newFreezes()
}

func (f freezes) head() (last ident.Edition) {
	if len(f.places) > 0 {
		last = f.places[len(f.places)-1]
	}
	return last
}

// Freezes returns the records, which must not be changed, and where their log ends.
func (m *Memo) Freezes() (_ [][]byte, head ident.Edition) {
	f := m.log()
	return slices.Clip(f.records), f.head()
}

func (m *Memo) has(name string) bool {
	_, found := m.log().byName.Load(name)
	return found
}

// Answer takes a party's step in reading the log. It is a step, and reports whether the message was one.
func (m *Memo) Answer(h host.Host, from ident.Peer, message wire.Message) bool {
	call, is := message.(*wire.FreezeCall)
	if !is {
		return false
	}
	f, reply := m.log(), &wire.FreezeReply{Ticket: call.Ticket}
	if call.Step == wire.FreezeNames {
		f.list(call, reply)
	}
	for _, name := range call.Records {
		if record, found := f.byName.Load(string(name)); found {
			reply.Records = wire.FirstFewRecords(append(reply.Records, record.([]byte)))
		}
	}
	h.Send(from, reply)
	return true
}

// list gives the names after a place, or the first ones if the log has no such place.
func (f freezes) list(call *wire.FreezeCall, page *wire.FreezeReply) {
	after, from, most := call.After, 0, wire.MaxFreezeRecords
	if call.Waiting {
		most = wire.MaxFreezeNames
	}
	if n := after.Version; n > 0 && n <= uint64(len(f.places)) && f.places[n-1] == after {
		from = int(n)
	}
	to := min(from+most, len(f.records))
	for _, record := range f.records[from:to] {
		page.Records = append(page.Records, []byte(wire.RecordName(record)))
	}
	if page.More = to < len(f.records); to > 0 {
		page.Last = f.places[to-1]
	}
}

// AddFreezes takes some records, up to the first that no epoch of a manifest has certified. It is too slow for a step.
func (m *Memo) AddFreezes(records [][]byte, latest *manifest.Manifest) error {
	return m.add(records, func(r *freeze.Record) bool { return r.Valid(latest) })
}

// RecallFreezes is AddFreezes for what [Memo.Freezes] once returned.
func (m *Memo) RecallFreezes(records [][]byte) error {
	return m.add(records, func(*freeze.Record) bool { return true })
}

func (m *Memo) add(records [][]byte, valid func(*freeze.Record) bool) error {
	m.adding.Lock()
	defer m.adding.Unlock()
	for _, encoded := range records {
		var r freeze.Record
		if err := codec.Decode(encoded, r.Fields); err != nil {
			return err
		}
		f := m.log()
		if !f.table.Lacks(&r.Change) {
			continue
		}
		if !valid(&r) {
			return errUncertified
		}
		if f.take(slices.Clone(encoded), &r.Change); f.bytes > MaxBytes {
			f = f.pruned()
		}
		m.freezes.Store(&f)
		m.announce()
	}
	return nil
}

func (f *freezes) take(encoded []byte, change *freeze.Change) {
	last, name := f.head(), wire.RecordName(encoded)
	f.table.Apply(change)
	f.records = append(f.records, encoded)
	f.places = append(f.places, ident.Edition{Version: last.Version + 1, Digest: sha256.Sum256(append(last.Digest[:], name...))})
	f.byName.Store(name, encoded)
	f.bytes += len(encoded)
}

// pruned drops the records that later ones have ended, and then the oldest of the largest groups. Their marks say
// which those are, since the log of any party may bring back what was dropped, after what no backup has yet.
func (f *freezes) pruned() freezes {
	type held struct {
		freeze.Record
		encoded []byte
		newest  freeze.Mark
	}
	var inForce []*held
	sizes := map[string]int{}
	for _, encoded := range f.records {
		r := &held{encoded: encoded}
		_ = codec.Decode(encoded, r.Fields) // as it did when it came
		for i, state := range f.table.States(&r.Query) {
			if r.State(i) == state && state.Mark.After(r.newest) {
				r.newest = state.Mark
			}
		}
		if r.newest != (freeze.Mark{}) {
			inForce, sizes[r.Group] = append(inForce, r), sizes[r.Group]+len(encoded)
		}
	}
	slices.SortStableFunc(inForce, func(a, b *held) int { return bytes.Compare(a.newest[:], b.newest[:]) })
	most := fairShare(slices.Sorted(maps.Values(sizes)), MaxBytes*3/4)
	rest := newFreezes()
	for _, r := range inForce {
		if sizes[r.Group] > most {
			sizes[r.Group] -= len(r.encoded)
		} else {
			rest.take(r.encoded, &r.Change)
		}
	}
	return rest
}

// fairShare is the most that any one of some rising sizes may keep, for them all to fit.
func fairShare(sizes []int, room int) int {
	left := room
	for i, size := range sizes {
		if share := left / (len(sizes) - i); size > share {
			return share
		}
		left -= size
	}
	return room
}
