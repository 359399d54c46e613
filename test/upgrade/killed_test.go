package upgrade

import (
	"io/fs"
	"os"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/backup"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/ops/dev"
)

// filmed is a disk that keeps a copy of itself from before each change.
type filmed struct {
	*memdisk.Disk
	frames []*memdisk.Disk
}

func (d *filmed) next() host.Disk {
	d.frames = append(d.frames, d.Snapshot())
	return d.Disk
}

func (d *filmed) Append(name string, b []byte, sync bool) error {
	return d.next().Append(name, b, sync)
}
func (d *filmed) Replace(name string, b []byte) error { return d.next().Replace(name, b) }
func (d *filmed) Remove(name string) error            { return d.next().Remove(name) }

func (r *recording) keysInMemory(n *dev.Node) *memdisk.Disk {
	d := memdisk.New(nil)
	from := os.DirFS(n.DataDir)
	r.Must(fs.WalkDir(from, "keys", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := fs.ReadFile(from, name)
		r.Must(err)
		return d.Replace(name, data)
	}))
	return d
}

// holding is what a party has of a key.
type holding struct {
	share    dkg.Key
	standing store.Standing
}

// migrate starts a store that indexes even a single run, and returns what it then has of each key.
func (r *recording) migrate(n *dev.Node, d host.Disk) (held []holding) {
	o, err := backup.Load(r.ManifestPath(), r.SecretPath(n.Peer), n.Peer.Cell)
	r.Must(err)
	h := hosttest.New(1)
	files := store.NewFiles(d, store.NewMember(o.Manifest, o.Secret), o.Secret, n.Peer.Cell)
	st := store.Open(h, files, store.Limits{Recent: 1, Pages: 1 << 20, Segment: 1 << 30}, store.Events{
		Installed: func(*store.Run) {},
		Lost:      func(*store.Run) { r.t.Error("a transcript was lost") },
		Clashed:   func([]store.Name) {},
		Changed:   func() {},
		Busy:      func() bool { return false },
		Keeps:     func(*store.Run) bool { return false },
		Readings:  func(map[ident.Digest]bool) []store.Reading { return nil },
		Indexed:   func(map[ident.Digest]bool) {},
	}, nil)
	for range 20 {
		st.Tick()
		h.Advance(time.Second)
	}
	for _, key := range r.Keys {
		id := ident.Key(key.ID)
		v, err := st.LookNow(store.Query{Keys: []ident.Key{id}, Names: store.NamesOf(key.Group, []string{key.Label})})
		r.Must(err)
		s := v.Find(id)
		named := v.Named(key.Group, key.Label)
		if s == nil || named == nil || named.Key() != id {
			r.t.Fatalf("%s has lost its share or its label", key.Label)
		}
		held = append(held, holding{dkg.Key{Secret: s.Secret, ID: id, Point: s.Point, Public: s.Public}, st.RunOf(s).Standing()})
	}
	var records []*dkg.Record
	st.RunsFrom(0, st.Total(), dkg.MaxKeys, func(runs []*store.Run, err error) {
		r.Must(err)
		st.Read(runs, func(read []*dkg.Record) { records = read })
	})
	h.Advance(time.Second)
	if len(records) != st.Total() || slices.Contains(records, nil) {
		r.t.Fatalf("not all of %d transcripts can be read", st.Total())
	}
	return held
}

func TestKeysMigrateWholeThoughKilledAtAnyWrite(t *testing.T) {
	forEachRecording(t, func(r *recording) {
		n := r.Parties[0]
		d := &filmed{Disk: r.keysInMemory(n)}
		want := r.migrate(n, d)
		_, err := d.Read("keys/index/root")
		r.Must(err)
		for i, killed := range append(d.frames, d.Disk) {
			killed.LoseUnsynced(func(n int) int { return n / 2 })
			if !slices.Equal(r.migrate(n, killed), want) {
				r.t.Errorf("a kill before write %d of %d changes a share or a standing", i, len(d.frames))
			}
		}
	})
}
