package wal_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/space"
	"keelway.example/oncesig/internal/party/wal"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

var box = seal.NewBox(&seal.Key{1}, 1, 0)

// promised is what a party has told others, over all its runs.
type promised struct {
	length     uint64
	signatures []results.Query
	names      int // given out
}

// party is the log, with all that a party has on top of it.
type party struct {
	testing.TB
	*promised
	host    *hosttest.Host
	log     *wal.Log
	journal *journal.Journal
	results *results.Store
	tables  map[ident.PanelID]*results.Table
	damage  string
}

func start(t testing.TB, d host.Disk, seed uint64, before *promised) *party {
	p := &party{TB: t, promised: before, host: hosttest.New(seed), tables: map[ident.PanelID]*results.Table{}}
	jobs := space.Watch(p.host)
	watched := &space.Faults{Disk: d}
	p.log = wal.Open(jobs, watched, box)
	p.journal = journal.Open(jobs, p.log, box, ident.Peer{Party: 1}, space.NoQuota)
	p.results = results.Open(jobs, p.log, box, results.Keys{}, space.NoQuota, 5*time.Minute)
	space.Keep(space.Config{
		Host: jobs, Disk: watched, Journal: p.journal, Results: p.results, JournalQuota: space.NoQuota,
		ReserveBytes: func() int64 { return 0 },
		Raise: func(kind status.AlarmKind, detail string) {
			if kind == status.StorageDamaged {
				p.damage = detail
			}
		},
	})
	return p
}

func (p *party) claim(items int) {
	e := &journal.Entry{Items: make([]journal.Item, items)}
	for i := range e.Items {
		e.Items[i].Name = strings.Repeat("n", 26)
	}
	p.journal.Append(e, func(length uint64, _ error) { p.length = max(p.length, length) })
}

func (p *party) publish(stamp ident.PanelID, rows int) { p.put(stamp, rows, p.results.Synced) }

func (p *party) put(stamp ident.PanelID, rows int, await func([]*results.Table, func())) {
	if p.tables[stamp] == nil {
		p.tables[stamp] = p.results.Begin(stamp)
	}
	var records []results.Record
	var queries []results.Query
	for range rows {
		p.names++
		sum := sha256.Sum256(fmt.Append(nil, p.names))
		r := results.Record{Name: results.Name(sum[:]), Result: wire.Result{HasMessage: true, Message: sum[:]}}
		copy(r.Result.Signature[:], r.Name[:])
		records = append(records, r)
		queries = append(queries, results.Query{Stamp: stamp, Name: r.Name, Bare: true})
	}
	if p.tables[stamp].Put(records) {
		await([]*results.Table{p.tables[stamp]}, func() { p.signatures = append(p.signatures, queries...) })
	}
}

// found counts the signatures that were acknowledged and are served.
func (p *party) found() (n int) {
	p.results.Get(slices.Clone(p.signatures), func(found []*results.Record) {
		for _, r := range found {
			if r != nil && bytes.HasPrefix(r.Result.Signature[:], r.Name[:]) {
				n++
			}
		}
	})
	p.host.Run()
	return n
}

// chain returns the length of a journal, which must have no gap and no branch.
func chain(d host.Disk) (length uint64, err error) {
	files, err := d.List(journal.Dir)
	var last ident.Digest
	for _, s := range journal.Segments(files) {
		_, failure := s.Scan(d, box, 0, func(_ int64, page []byte) error {
			g, err := journal.DecodeGroup(page)
			if err != nil || g.Previous != last {
				return errors.Join(err, fmt.Errorf("the chain breaks after %d claims", length))
			}
			last = journal.Hash(page)
			length += uint64(len(g.Entries))
			return nil
		})
		err = errors.Join(err, failure)
	}
	return length, err
}

// check starts a party on a disk, and fails unless it keeps every promise, raises no alarm, and empties its log.
func check(t *testing.T, d *memdisk.Disk, before promised) {
	p := start(t, d, 1, &before)
	length := p.journal.Length()
	found := p.found()
	p.host.Advance(6 * time.Second)
	stored, err := chain(d)
	if length < before.length || stored != length || err != nil || found != len(before.signatures) || p.damage != "" {
		t.Fatalf("it has %d of %d claims (%d in its files: %v), and %d of %d signatures; damage: %q\n%s",
			length, before.length, stored, err, found, len(before.signatures), p.damage, p.host.Logged())
	}
	if files := logFiles(d); len(files) > 0 {
		t.Fatalf("%v are left", files)
	}
}

func logFiles(d *memdisk.Disk) []host.File {
	return slices.DeleteFunc(d.Files(), func(f host.File) bool { return path.Ext(f.Name) != ".wal" })
}

// Jobs end in any order, commits overlap, and the disk sometimes fails. Each history goes
// on from some of its power cuts and kills, so the writes of a recovery are cut too.
func TestAPowerCutAtAnyWriteLosesNothingAndRaisesNoAlarm(t *testing.T) {
	seeds := uint64(40)
	if testing.Short() {
		seeds = 4
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			cutPower(t, seed)
		})
	}
}

func cutPower(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	said := new(promised)
	var last *memdisk.Disk
	var saidThen promised
	cuts := 0
	cut := func(left *memdisk.Disk) {
		cuts++
		last = left.Snapshot()
		saidThen = *said
		check(t, left, *said)
	}
	d := newFragile(memdisk.New(nil), random, cut)
	p := start(t, d, seed, said)
	run := byte(0)
	for range 700 {
		switch op := random.IntN(100); {
		case op < 8:
			p.claim(1 + random.IntN(12))
		case op < 16:
			p.publish(ident.PanelID{run, byte(random.IntN(3))}, 1+random.IntN(30)>>random.IntN(4))
		case op < 26:
			p.host.Skip(time.Duration(random.IntN(400)) * time.Millisecond)
		case op == 26 && seed%2 == 1:
			d.FailSyncs(errors.New("input/output error"))
		case op == 27 && seed%2 == 1:
			d.SetCapacity(d.Used() + random.Int64N(2000))
		case op < 36:
			d.FailSyncs(nil)
			d.SetCapacity(memdisk.Unlimited)
		case op < 38 && last != nil:
			if op == 36 { // or it is killed
				*said = saidThen
				d = newFragile(last.Snapshot(), random, cut)
			}
			run++
			p = start(t, d, random.Uint64(), said)
		default:
			p.host.Step()
			p.host.Step()
		}
	}
	if cuts < 50 || said.length == 0 || len(said.signatures) == 0 {
		t.Errorf("only %d cuts, %d claims and %d signatures", cuts, said.length, len(said.signatures))
	}
}
