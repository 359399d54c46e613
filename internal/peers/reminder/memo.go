package reminder

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest"
)

// MaxBytes bounds a memo's records (rule 33).
const MaxBytes = 4 << 20

var errUncertified = errors.New("a record lacks the certificate of a known epoch")

// Memo is a coordinator's copy of an epoch's freezes and thaws. The zero value is empty, and it is safe for concurrent use.
type Memo struct {
	// Changed, if set, is called when it has gained a record.
	Changed func()

	mu      sync.Mutex // for those that add
	held    atomic.Pointer[contents]
	recalls atomic.Uint64 // that have added something
}

// contents has its table under no group, since a request to sign names none.
type contents struct {
	table   *freeze.Table
	records [][]byte  // in the order that they came
	names   *sync.Map // of those
	bytes   int
	version uint64
}

func (m *Memo) contents() contents {
	if c := m.held.Load(); c != nil {
		return *c
	}
	return contents{table: new(freeze.Table), names: new(sync.Map)}
}

// Records returns those that it holds, which must not be changed, and a number that changes with them.
func (m *Memo) Records() (_ [][]byte, version uint64) {
	c := m.contents()
	return slices.Clip(c.records), c.version
}

func (m *Memo) stops(key ident.Key, path string) bool {
	c := m.held.Load()
	return c != nil && c.table.Stops("", key, path)
}

func (m *Memo) has(name []byte) (found bool) {
	if c := m.held.Load(); c != nil {
		_, found = c.names.Load(string(name))
	}
	return found
}

type namedRecord struct {
	name    string
	encoded []byte
}

// inForce leaves out what a party may have compacted away. It is too slow for a step.
func (m *Memo) inForce() (records []namedRecord) {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := m.contents()
	c.eachInForce(func(encoded []byte, _ *freeze.Record) {
		records = append(records, namedRecord{wire.RecordName(encoded), encoded})
	})
	return records
}

// Add takes some records, up to the first that no epoch of a manifest has certified. It is too slow for a step.
func (m *Memo) Add(records [][]byte, latest *manifest.Manifest) error {
	return m.add(records, func(r *freeze.Record) bool { return r.Valid(latest) })
}

// Recall is Add for what [Memo.Records] once returned.
func (m *Memo) Recall(records [][]byte) error {
	was := m.contents().version
	err := m.add(records, func(*freeze.Record) bool { return true })
	if m.contents().version != was {
		m.recalls.Add(1)
	}
	return err
}

func (m *Memo) add(records [][]byte, valid func(*freeze.Record) bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, encoded := range records {
		var r freeze.Record
		if err := codec.Decode(encoded, r.Fields); err != nil {
			return err
		}
		c, change := m.contents(), ungrouped(&r)
		if !c.table.Lacks(change) {
			continue
		}
		if !valid(&r) {
			return errUncertified
		}
		if c.take(slices.Clone(encoded), change); c.bytes > MaxBytes {
			c = c.pruned()
		}
		if m.held.Store(&c); m.Changed != nil {
			m.Changed()
		}
	}
	return nil
}

func ungrouped(r *freeze.Record) *freeze.Change {
	change := r.Change
	change.Group = ""
	return &change
}

func (c *contents) take(encoded []byte, change *freeze.Change) {
	c.table.Apply(change)
	c.records = append(c.records, encoded)
	c.names.Store(wire.RecordName(encoded), nil)
	c.bytes += len(encoded)
	c.version++
}

// pruned drops the records that later ones have ended, and then the oldest of the largest groups.
func (c *contents) pruned() contents {
	sizes := map[string]int{}
	c.eachInForce(func(encoded []byte, r *freeze.Record) { sizes[r.Group] += len(encoded) })
	most := fairShare(slices.Sorted(maps.Values(sizes)), MaxBytes*3/4)
	rest := contents{table: new(freeze.Table), names: new(sync.Map), version: c.version}
	c.eachInForce(func(encoded []byte, r *freeze.Record) {
		if sizes[r.Group] > most {
			sizes[r.Group] -= len(encoded)
		} else {
			rest.take(encoded, ungrouped(r))
		}
	})
	return rest
}

func (c *contents) eachInForce(visit func([]byte, *freeze.Record)) {
	for _, encoded := range c.records {
		var r freeze.Record
		_ = codec.Decode(encoded, r.Fields) // as it did when it came
		for i, held := range c.table.States(&ungrouped(&r).Query) {
			if r.State(i) == held {
				visit(encoded, &r)
				break
			}
		}
	}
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
