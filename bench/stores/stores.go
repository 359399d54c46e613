package main

import (
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"go.etcd.io/bbolt"

	"keelway.example/oncesig/internal/codec"
	"keelway.example/oncesig/internal/disk"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/ident"
	"keelway.example/oncesig/internal/results"
	"keelway.example/oncesig/internal/wire"
)

type none struct{}

func openNone(string) store                       { return none{} }
func (none) put(ident.PanelID, []results.Record)  {}
func (none) get(ident.PanelID, results.Name) bool { return true }
func (none) close()                               {}

// ours runs on a clock that moves as if 30,000 results came each second.
type ours struct {
	host   *hosttest.Host
	disk   *disk.Dir
	store  *results.Store
	tables map[ident.PanelID]*results.Table
}

func openOurs(dir string) store {
	o := &ours{host: hosttest.New(1), disk: must(disk.Open(dir)), tables: map[ident.PanelID]*results.Table{}}
	o.store = results.Open(o.host, o.disk, box, 1<<40, 24*time.Hour)
	return o
}

func (o *ours) put(stamp ident.PanelID, recs []results.Record) {
	if o.tables[stamp] == nil {
		o.tables[stamp] = o.store.Begin(stamp)
	}
	table := o.tables[stamp]
	for i := range recs {
		if table.Has(recs[i].Name) {
			panic("has a new name")
		}
	}
	table.Put(recs)
	o.host.Advance(time.Duration(len(recs)) * time.Second / 30_000)
}

func (o *ours) get(stamp ident.PanelID, name results.Name) (found bool) {
	o.store.Get([]results.Query{{Stamp: stamp, Name: name}}, func(r []*wire.Result) { found = r[0] != nil })
	o.host.Run()
	return found
}

func (o *ours) close() {
	o.host.Advance(time.Minute)
	check(o.disk.Close())
}

// sealer seals each record alone, as a key-value store must.
type sealer struct{ key, plain, sealed []byte }

func (s *sealer) keyOf(stamp ident.PanelID, name results.Name) []byte {
	s.key = append(append(s.key[:0], stamp[:]...), name[:]...)
	return s.key
}

func (s *sealer) seal(dst []byte, stamp ident.PanelID, r *results.Record) []byte {
	s.plain = codec.Append(s.plain[:0], r.Result.Fields)
	return box.Seal(dst, "result", s.keyOf(stamp, r.Name), s.plain)
}

func (s *sealer) open(stamp ident.PanelID, name results.Name, sealed []byte) bool {
	plain, err := box.Open(nil, "result", s.keyOf(stamp, name), sealed)
	return err == nil && codec.Decode(plain, new(wire.Result).Fields) == nil
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

type pebbleStore struct {
	sealer
	db *pebble.DB
}

func openPebble(dir string) store {
	options := &pebble.Options{MemTableSize: 64 << 20, CacheSize: 256 << 20, Logger: quiet{pebble.DefaultLogger}}
	for i := range options.Levels {
		options.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	return &pebbleStore{db: must(pebble.Open(dir, options))}
}

func (p *pebbleStore) put(stamp ident.PanelID, recs []results.Record) {
	batch := p.db.NewBatch()
	for i := range recs {
		p.sealed = p.seal(p.sealed[:0], stamp, &recs[i])
		check(batch.Set(p.key, p.sealed, nil))
	}
	check(batch.Commit(pebble.NoSync))
	check(batch.Close())
}

func (p *pebbleStore) get(stamp ident.PanelID, name results.Name) bool {
	sealed, closer, err := p.db.Get(p.keyOf(stamp, name))
	check(err)
	defer closer.Close()
	return p.open(stamp, name, sealed)
}

func (p *pebbleStore) close() { check(p.db.Close()) }

// boltStore never syncs, which flatters it: a power cut could wreck the file.
type boltStore struct {
	sealer
	db *bbolt.DB
}

func openBolt(dir string) store {
	options := &bbolt.Options{NoSync: true, NoFreelistSync: true, FreelistType: bbolt.FreelistMapType}
	return &boltStore{db: must(bbolt.Open(filepath.Join(dir, "db"), 0o600, options))}
}

func (b *boltStore) put(stamp ident.PanelID, recs []results.Record) {
	check(b.db.Update(func(tx *bbolt.Tx) error {
		bucket := must(tx.CreateBucketIfNotExists(stamp[:]))
		for i := range recs {
			check(bucket.Put(recs[i].Name[:], b.seal(nil, stamp, &recs[i])))
		}
		return nil
	}))
}

func (b *boltStore) get(stamp ident.PanelID, name results.Name) (found bool) {
	check(b.db.View(func(tx *bbolt.Tx) error {
		found = b.open(stamp, name, tx.Bucket(stamp[:]).Get(name[:]))
		return nil
	}))
	return found
}

func (b *boltStore) close() { check(b.db.Close()) }
