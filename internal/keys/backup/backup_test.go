package backup

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var noon = time.Unix(1_800_000_000, 0)

// site is a cluster, party 1's data directory and a place for its backup.
type site struct {
	*fixture.Cluster
	t         testing.TB
	data, dir string
	shares    [7][]dkg.Key
}

func newSite(tb testing.TB, seed byte) *site {
	return &site{Cluster: fixture.Seeded(seed), t: tb, data: tb.TempDir(), dir: filepath.Join(tb.TempDir(), "backup")}
}

func (s *site) operator(p int) Operator {
	return Operator{Manifest: s.Manifest, Secret: s.Parties[p-1]}
}

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// makeKeys runs a DKG, and returns its record and the name of its file in a backup.
func (s *site) makeKeys(labels ...string) (*dkg.Record, string) {
	run := &dkg.Run{Group: "private-group", Labels: labels}
	var members []*dkg.Member
	var dealings [][]byte
	for _, p := range s.Parties {
		m := keys.NewMember(s.Manifest, p)
		members, dealings = append(members, m), append(dealings, m.Publish(run, must(m.Deal(run, [32]byte{}))))
	}
	t, _, err := members[0].Check(run, dealings)
	s.check(err)
	rec := &dkg.Record{Transcript: t.Bytes}
	for i, m := range members {
		rec.Endorsements, s.shares[i] = append(rec.Endorsements, m.Endorse(dkg.Stored, t.ID)), append(s.shares[i], must(m.Open(t))...)
	}
	s.save(rec)
	return rec, store.FileName(transcriptDir, t.ID)
}

// save writes a run to a new log of party 1's.
func (s *site) save(rec *dkg.Record) {
	d := must(disk.Open(s.data))
	defer d.Close()
	files := keys.NewFiles(d, s.Manifest, s.Parties[0], 0)
	got := must(files.Recover(rec))
	s.check(errors.Join(files.Save(got), files.EndRestore(store.Standings{Confirmed: []ident.Digest{got.ID()}}, false)))
}

func (s *site) export() *Report {
	return must(s.operator(1).Export(s.t.Context(), os.DirFS(s.data), s.dir, noon))
}

func (s *site) verify() *Report { return must(s.operator(5).Verify(s.t.Context(), os.DirFS(s.dir))) }

func (s *site) compare(h Holding) Difference { return must(s.verify().Compare(h)) }

// runsWith counts the sound runs that have a standing.
func runsWith(r *Report, s standing) (runs int) {
	for w := range r.rows() {
		if w.has(s) {
			runs++
		}
	}
	return runs
}

func (s *site) read(name string) []byte { return must(os.ReadFile(filepath.Join(s.dir, name))) }

func (s *site) write(name string, data []byte) {
	s.check(os.WriteFile(filepath.Join(s.dir, name), data, 0o600))
}

func TestOneBackupRestoresEveryPartyInAnyCell(t *testing.T) {
	s := newSite(t, 1)
	s.makeKeys("a", "b")
	s.makeKeys("c")
	s.export()
	for p := 1; p <= 7; p++ {
		o, d := s.operator(p), memdisk.New(nil)
		o.Cell = ident.Cell(p % 2)
		r := must(o.Restore(t.Context(), os.DirFS(s.dir), d, nil))
		if r.Keys != 3 || r.Written != 2 || len(r.Problems) > 0 || r.Exporter != 1 || !r.Exported.Equal(noon) {
			t.Fatalf("party %d: %+v", p, r)
		}
		if again := must(o.Restore(t.Context(), os.DirFS(s.dir), d, nil)); again.Written != 0 {
			t.Errorf("a second restore wrote %d transcripts", again.Written)
		}
		holder := keys.Open(hosttest.New(1), d, keys.Config{Manifest: s.Manifest, Secret: o.Secret, Self: ident.Peer{Cell: o.Cell, Party: o.Secret.Number}})
		for _, want := range s.shares[p-1] {
			if got := holder.Find(want.ID); got == nil || got.Secret != want.Secret {
				t.Errorf("party %d lacks its share of %v", p, want.ID)
			}
		}
	}
	full := memdisk.New(nil)
	full.SetCapacity(100)
	if _, err := s.operator(1).Restore(t.Context(), os.DirFS(s.dir), full, nil); !errors.Is(err, memdisk.ErrFull) {
		t.Errorf("onto a full disk: got %v", err)
	}
}

func TestExportOnlyAdds(t *testing.T) {
	s := newSite(t, 1)
	if _, err := s.operator(1).Export(t.Context(), os.DirFS(s.data), s.dir, noon); !errors.Is(err, ErrNoKeys) {
		t.Errorf("from an empty disk: got %v", err)
	}
	_, first := s.makeKeys("a")
	s.export()
	before := s.read(first)
	s.data = t.TempDir() // as if the party had lost its first key
	s.makeKeys("b")
	if r := s.export(); r.Keys != 2 || r.Written != 1 || !bytes.Equal(s.read(first), before) {
		t.Errorf("got %+v, or an old file was rewritten", r)
	}
	s.check(os.Remove(filepath.Join(s.dir, first)))
	if len(s.export().Problems) != 1 || len(s.verify().Problems) != 1 {
		t.Error("an export hid a loss that it could not mend")
	}
}

// unreadable is a data directory in which one file cannot be opened.
type unreadable struct {
	fs.FS
	name string
}

func (d unreadable) Open(name string) (fs.File, error) {
	if name == d.name {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EIO}
	}
	return d.FS.Open(name)
}

// A log's name does not say which transcripts it held.
func TestAnExportNamesWhatADamagedLogHasLostAndCarriesOn(t *testing.T) {
	const log = "keys/transcripts/0000000002.v2.log"
	for what, damage := range map[string]func(data string) error{
		"a cut":          func(data string) error { return os.Truncate(filepath.Join(data, log), 500) },
		"a zeroed block": func(data string) error { return os.WriteFile(filepath.Join(data, log), make([]byte, 4096), 0o600) },
		"a deletion":     func(data string) error { return os.Remove(filepath.Join(data, log)) },
		"a bad sector":   nil,
	} {
		s := newSite(t, 1)
		s.makeKeys("a")
		s.export()
		s.makeKeys("b")
		s.makeKeys("c")
		data := fs.FS(unreadable{os.DirFS(s.data), log})
		if damage != nil {
			s.check(damage(s.data))
			data = os.DirFS(s.data)
		}
		r, err := s.operator(1).Export(t.Context(), data, s.dir, noon)
		if err != nil || r.Keys != 2 || len(r.Problems) == 0 {
			t.Errorf("%s: the export gave %+v, %v", what, r, err)
			continue
		}
		own, _ := s.operator(1).Survey(data)
		if lacking := s.compare(own).Lacking; lacking != 1 || len(s.verify().Problems) != 1 {
			t.Errorf("%s: the backup is said to lack %d transcripts, and verifies as %+v", what, lacking, s.verify())
		}
	}
}

func TestALogWhoseKeysWereFetchedAgainFailsNoExport(t *testing.T) {
	s := newSite(t, 1)
	rec, _ := s.makeKeys("a")
	s.save(rec)
	r := must(s.operator(1).Export(t.Context(), unreadable{os.DirFS(s.data), "keys/transcripts/0000000001.v2.log"}, s.dir, noon))
	if r.Keys != 1 || len(r.Problems) > 0 {
		t.Errorf("got %+v", r)
	}
}

func TestAnExportNamesAConfirmedRunOfWhichNothingElseIsLeft(t *testing.T) {
	s := newSite(t, 1)
	s.makeKeys("a")
	s.makeKeys("b")
	s.export()
	s.data = t.TempDir()
	d := must(disk.Open(s.data))
	must(s.operator(1).Restore(t.Context(), os.DirFS(s.dir), d, nil))
	s.check(d.Close())
	s.makeKeys("c")
	s.check(errors.Join(os.RemoveAll(s.dir), os.RemoveAll(filepath.Join(s.data, "keys/shares")), os.Remove(filepath.Join(s.data, "keys/transcripts/0000000001.v2.log"))))
	if r := s.export(); r.Keys != 1 || len(r.Problems) != 2 || len(s.verify().Problems) != 2 {
		t.Errorf("got %+v", r)
	}
}

func TestFilesTakeThePermissionsOfTheBackupsDirectory(t *testing.T) {
	s := newSite(t, 1)
	_, first := s.makeKeys("a")
	mode := func(name string) fs.FileMode { return must(os.Stat(filepath.Join(s.dir, name))).Mode().Perm() }
	if s.export(); mode(".") != 0o700 || mode(first) != 0o600 {
		t.Errorf("a new directory has mode %v, and its file %v", mode("."), mode(first))
	}
	s.check(os.Chmod(s.dir, 0o770))
	_, second := s.makeKeys("b")
	if s.export(); mode(transcriptDir) != 0o770 || mode(first) != 0o640 || mode(second) != 0o640 || mode(indexName) != 0o640 {
		t.Errorf("in a group's directory the modes are %v, %v, %v and %v", mode(transcriptDir), mode(first), mode(second), mode(indexName))
	}
}

func TestOnlyADirectoryThatCannotBeSyncedIsExcused(t *testing.T) {
	failure := func(path string, err error) bool {
		return cannotSync("dir", &fs.PathError{Op: "sync", Path: path, Err: err})
	}
	if !failure("dir", syscall.EINVAL) || !failure("dir", syscall.ENOTSUP) || failure("dir", syscall.EIO) || failure("dir/file", syscall.EINVAL) {
		t.Error("a share that syncs no directory is refused, or a lost write is not")
	}
}

func TestStrangersLearnNoLabelOrKey(t *testing.T) {
	s, stranger := newSite(t, 1), newSite(t, 2)
	rec, name := s.makeKeys("private-label")
	s.export()
	key := s.shares[0][0]
	for _, telltale := range [][]byte{[]byte("private-"), key.ID[:], key.Point[:32], rec.Endorsements[0][:]} {
		if bytes.Contains(slices.Concat(s.read(name), s.read(indexName)), telltale) {
			t.Errorf("%q can be read", telltale)
		}
	}
	stranger.makeKeys("x")
	stranger.dir = s.dir
	if r := stranger.verify(); r.Keys != 0 || !errors.Is(r.Problems[1], ErrCluster) {
		t.Errorf("another cluster's party: %+v", r)
	}
	if _, err := stranger.operator(1).Export(t.Context(), os.DirFS(stranger.data), s.dir, noon); !errors.Is(err, ErrCluster) {
		t.Errorf("export over another cluster's backup: got %v", err)
	}
	if _, err := s.operator(1).Verify(t.Context(), os.DirFS(t.TempDir())); !errors.Is(err, ErrNoBackup) {
		t.Errorf("an empty directory: got %v", err)
	}
}

func TestDamageIsNoticedSparesTheRestAndIsMended(t *testing.T) {
	s := newSite(t, 1)
	rec, name := s.makeKeys("a")
	_, other := s.makeKeys("b", "c")
	s.export()
	flip := func(name string, at int) func() {
		return func() {
			b := s.read(name)
			b[(at+len(b))%len(b)] ^= 1
			s.write(name, b)
		}
	}
	forge := func(name string, plain []byte) func() {
		return func() { s.write(name, must(enclose(s.Manifest, name, versionOf(name), plain))) }
	}
	rec.Endorsements[3][0] ^= 1
	for what, c := range map[string]struct {
		damage func()
		keys   int
	}{
		"the magic":           {flip(name, 0), 2},
		"the version":         {flip(name, len(magic)), 2},
		"another party's key": {flip(name, 60), 2},
		"the body":            {flip(name, -1), 2},
		"a cut":               {func() { s.write(name, s.read(name)[:700]) }, 2},
		"a swap":              {func() { s.write(name, s.read(other)) }, 2},
		"a deletion":          {func() { s.check(os.Remove(filepath.Join(s.dir, name))) }, 2},
		"a false signature":   {forge(name, codec.Append(nil, rec.Fields)), 2},
		"the index":           {flip(indexName, -1), 3},
		"a forged index":      {forge(indexName, codec.Append(nil, (&index{version: indexVersion, party: 1}).fields)), 3},
		"no index":            {func() { s.check(os.Remove(filepath.Join(s.dir, indexName))) }, 3},
	} {
		c.damage()
		if r := must(s.operator(5).Restore(t.Context(), os.DirFS(s.dir), memdisk.New(nil), nil)); len(r.Problems) != 1 || r.Keys != c.keys {
			t.Errorf("%s: %+v", what, r)
		}
		s.export()
		if r := s.verify(); len(r.Problems) > 0 || r.Keys != 3 {
			t.Fatalf("%s, after an export: %+v", what, r)
		}
	}
}

func FuzzFile(f *testing.F) {
	s := newSite(f, 1)
	o := s.operator(1)
	plain := o.newIndex(&inventory{}, []*file{
		{fileName: fileName{id: ident.Digest{1}}, standings: []standing{unstated}},
		{fileName: fileName{packed: true}, standings: []standing{confirmed, confirmed, unconfirmed}, marks: make([]mark, 2)},
	}, noon)
	f.Add(must(enclose(s.Manifest, indexName, indexVersion, plain)), false)
	f.Add(plain, true)
	f.Fuzz(func(t *testing.T, file []byte, enclosed bool) {
		if enclosed {
			file = must(enclose(s.Manifest, indexName, indexVersion, file))
		}
		backup := fstest.MapFS{indexName: {Data: file}}
		if x, err := o.readIndex(backup, indexName); err == nil && !slices.Equal(x.ids, []ident.Digest{{1}}) {
			t.Fatal("an index that nobody signed was read")
		}
	})
}

// Such a directory has no log of standings, and its release told clients of all that it held.
func TestARestoreMigratesAnOlderDirectoryFirst(t *testing.T) {
	s := newSite(t, 1)
	s.makeKeys("a")
	s.check(os.RemoveAll(filepath.Join(s.data, "keys/confirmed")))
	s.export()
	d := must(disk.Open(s.data))
	defer d.Close()
	must(s.operator(1).Restore(t.Context(), os.DirFS(s.dir), d, nil))
	if held := must(s.operator(1).Survey(os.DirFS(s.data))); held.Len() != 1 || takeOwned(held.cursor()).standing != confirmed {
		t.Error("the party's own run is not confirmed")
	}
}

func TestABackupIsComparedWithWhatThePartyStillHas(t *testing.T) {
	s := newSite(t, 1)
	s.makeKeys("a")
	s.export()
	s.check(errors.Join(os.RemoveAll(filepath.Join(s.data, "keys/transcripts")), os.RemoveAll(filepath.Join(s.data, "keys/shares"))))
	if lost := s.compare(must(s.operator(1).Survey(os.DirFS(s.data)))).Beyond; lost != 1 {
		t.Errorf("the party is said to have lost %d transcripts", lost)
	}
}

func TestAnExportRaisesAStandingAndLowersNone(t *testing.T) {
	s := newSite(t, 1)
	s.makeKeys("a")
	sure, unsure := s.data, t.TempDir()
	s.check(errors.Join(os.CopyFS(unsure, os.DirFS(sure)), os.RemoveAll(filepath.Join(unsure, "keys/confirmed"))))
	d := must(disk.Open(unsure))
	s.check(errors.Join(keys.NewFiles(d, s.Manifest, s.Parties[0], 0).EndRestore(store.Standings{WholeAt: 1}, true), d.Close()))
	held := must(s.operator(1).Survey(os.DirFS(sure)))
	for i, data := range []string{unsure, sure, unsure} {
		s.data = data
		if s.export(); (s.compare(held).Behind > 0) != (i == 0) {
			t.Errorf("after export %d, the backup is behind by %d transcripts", i, s.compare(held).Behind)
		}
	}
}

func TestARestoreKeepsTheLastRunLast(t *testing.T) {
	s := newSite(t, 1)
	s.makeSingleKeys("a", 20)
	older := t.TempDir()
	s.check(os.CopyFS(older, os.DirFS(s.data)))
	_, last := s.makeKeys("last")
	for _, data := range []string{s.data, older} { // the second party has lost it
		must(s.operator(1).Export(t.Context(), os.DirFS(data), s.dir, noon))
		dir := t.TempDir()
		d := must(disk.Open(dir))
		must(s.operator(2).Restore(t.Context(), os.DirFS(s.dir), d, nil))
		d.Close()
		if got := store.FileName(transcriptDir, must(store.OpenReader(os.DirFS(dir), s.Parties[1], 0)).Last); got != last {
			t.Errorf("the last run is %s, want %s", got, last)
		}
	}
}
