package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/host/memdisk"
)

// packedRuns make sixteen packs of three.
const packedRuns = 3 * leastFiles

func (s *site) makeSingleKeys(prefix string, n int) {
	for i := range n {
		s.makeKeys(fmt.Sprint(prefix, i))
	}
}

func newPackedSite(t *testing.T) *site {
	s := newSite(t, 1)
	s.makeSingleKeys("private-", packedRuns)
	return s
}

func (s *site) packs() []string { return must(fs.Glob(os.DirFS(s.dir), transcriptDir+"/*"+packSuffix)) }

func contentsOf(pack string) string {
	return strings.TrimSuffix(strings.Replace(pack, transcriptDir, contentsDir, 1), packSuffix)
}

func (s *site) remove(name string) { s.check(os.Remove(filepath.Join(s.dir, name))) }

// rot flips a bit, and leaves the file's time as it was.
func (s *site) rot(name string, at int) {
	path := filepath.Join(s.dir, name)
	written := must(os.Stat(path)).ModTime()
	b := s.read(name)
	b[(at+len(b))%len(b)] ^= 1
	s.write(name, b)
	s.check(os.Chtimes(path, written, written))
}

func set[T any](t *testing.T, variable *T, value T) {
	original := *variable
	t.Cleanup(func() { *variable = original })
	*variable = value
}

func (s *site) checkWhole(runs int) {
	s.t.Helper()
	if r := s.verify(); r.Err() != nil || r.Keys != runs || runsWith(r, confirmed) != runs {
		s.t.Fatalf("of %d keys the backup has %d, and %d confirmed, with the problems %v", runs, r.Keys, runsWith(r, confirmed), r.Problems)
	}
}

// stoppedAfter returns an operator, and a context that ends once a stage has come so far.
func (s *site) stoppedAfter(party int, stage string, steps int) (Operator, context.Context) {
	ctx, cancel := context.WithCancel(s.t.Context())
	o := s.operator(party)
	o.Progress = func(doing string, done, _ int) {
		if strings.HasPrefix(doing, stage) && done >= steps {
			cancel()
		}
	}
	return o, ctx
}

func TestManyRunsShareFewFilesThatRestoreAnyParty(t *testing.T) {
	set(t, &standingsAtOnce, 5)
	s := newPackedSite(t)
	if r := s.export(); r.Written != packedRuns || len(must(os.ReadDir(filepath.Join(s.dir, transcriptDir)))) != leastFiles {
		t.Fatalf("%d runs were written, to %d packs", r.Written, len(s.packs()))
	}
	if pack := s.packs()[0]; bytes.Contains(slices.Concat(s.read(pack), s.read(contentsOf(pack))), []byte("private-")) {
		t.Error("a label can be read")
	}
	s.makeSingleKeys("later-", 2)
	if r := s.export(); r.Written != 2 || r.Keys != packedRuns+2 || len(s.packs()) != leastFiles+1 {
		t.Fatalf("two more runs had %d written, and left %d packs", r.Written, len(s.packs()))
	}
	s.checkWhole(packedRuns + 2)
	data := t.TempDir()
	d := must(disk.Open(data))
	defer d.Close()
	for _, want := range []int{packedRuns + 2, 0} {
		if r := must(s.operator(6).Restore(t.Context(), os.DirFS(s.dir), d, nil)); r.Written != want || r.Err() != nil {
			t.Fatalf("a restore wrote %d runs, and not %d: %v", r.Written, want, r.Err())
		}
	}
	listed := must(s.verify().Held(t.Context()))
	s.dir = t.TempDir()
	must(s.operator(6).Export(t.Context(), os.DirFS(data), s.dir, noon))
	s.checkWhole(packedRuns + 2)
	if again := must(s.verify().Held(t.Context())); listed.Len() != packedRuns+2 || !slices.Equal(slices.Collect(listed.All()), slices.Collect(again.All())) {
		t.Error("the restored party has other keys")
	}
}

func TestDamageToAPackCostsOnlyWhatItHitsAndIsMended(t *testing.T) {
	s := newPackedSite(t)
	s.export()
	pack := s.packs()[0]
	for what, c := range map[string]struct {
		damage func()
		lost   int
	}{
		"a transcript":        {func() { s.rot(pack, 100) }, 1},
		"the contents":        {func() { s.rot(pack, -10) }, 0},
		"their length":        {func() { s.rot(pack, -4) }, 0},
		"a cut":               {func() { s.write(pack, s.read(pack)[:2000]) }, 2},
		"more bytes":          {func() { s.write(pack, append(s.read(pack), 0)) }, 0},
		"a swap":              {func() { s.write(pack, s.read(s.packs()[1])) }, 3},
		"a deletion":          {func() { s.remove(pack) }, 3},
		"the contents' file":  {func() { s.rot(contentsOf(pack), -1) }, 0},
		"no file of contents": {func() { s.remove(contentsOf(pack)) }, 0},
	} {
		c.damage()
		r := must(s.operator(5).Restore(t.Context(), os.DirFS(s.dir), memdisk.New(nil), nil))
		if len(r.Problems) != 1 || r.Written != packedRuns-c.lost || r.Keys != r.Written {
			t.Errorf("%s: %d runs are restored, with the problems %v", what, r.Written, r.Problems)
		}
		if r := s.export(); r.Err() != nil || r.Written != c.lost || len(s.packs()) != leastFiles {
			t.Fatalf("%s: an export writes %d runs, with the problems %v", what, r.Written, r.Problems)
		}
	}
	s.checkWhole(packedRuns)
}

func TestAnExportHidesNoPackThatItCannotMend(t *testing.T) {
	s := newPackedSite(t)
	s.export()
	whole := s.data
	pack := s.packs()[0]
	s.rot(pack, 100)
	damaged := s.read(pack)
	s.data = t.TempDir()
	s.makeKeys("other")
	if len(s.export().Problems) != 1 || len(s.verify().Problems) != 1 || !bytes.Equal(s.read(pack), damaged) {
		t.Fatal("a party that lacks the run has passed the pack, or replaced it")
	}
	s.data = whole
	s.remove(pack)
	s.remove(contentsOf(pack))
	if r := s.export(); r.Err() == nil || s.verify().Err() == nil || r.Keys != packedRuns+1 {
		t.Fatalf("with nothing to say what a lost pack held, an export leaves %d keys, and the problems %v", r.Keys, r.Problems)
	}
	s.write(pack, damaged)
	s.export()
	s.checkWhole(packedRuns + 1)
}

func TestAnOlderIndexHidesNoMissingPack(t *testing.T) {
	s := newPackedSite(t)
	s.export()
	older := s.read(indexName)
	before := s.packs()
	s.makeSingleKeys("later-", 2)
	s.export()
	for _, name := range must(fs.Glob(os.DirFS(s.dir), indexName+"*")) {
		s.remove(name)
	}
	s.write(indexName, older)
	if r := s.verify(); r.Err() != nil || r.Keys != packedRuns+2 {
		t.Fatalf("with every pack there, it has %d keys: %v", r.Keys, r.Problems)
	}
	s.remove(slices.DeleteFunc(s.packs(), func(pack string) bool { return slices.Contains(before, pack) })[0])
	restored := must(s.operator(5).Restore(t.Context(), os.DirFS(s.dir), memdisk.New(nil), nil))
	if s.verify().Err() == nil || restored.Err() == nil {
		t.Error("verify or restore passes a backup that has lost a pack")
	}
	s.export()
	s.checkWhole(packedRuns + 2)
}

func TestAnExportMendsEveryRottenPack(t *testing.T) {
	s := newPackedSite(t)
	s.export()
	for _, pack := range s.packs() {
		s.rot(pack, 100)
	}
	if r := s.export(); r.Written != leastFiles {
		t.Errorf("it has mended %d packs", r.Written)
	}
	s.checkWhole(packedRuns)
}

// Any operator can sign an index, so its word that a pack is sound must spare no other party a look.
func TestAnExportChecksThePacksOfOtherParties(t *testing.T) {
	s := newPackedSite(t)
	s.export()
	data := t.TempDir()
	d := must(disk.Open(data))
	defer d.Close()
	must(s.operator(2).Restore(t.Context(), os.DirFS(s.dir), d, nil))
	s.rot(s.packs()[0], 100)
	if r := must(s.operator(2).Export(t.Context(), os.DirFS(data), s.dir, noon)); r.Written != 1 {
		t.Errorf("it has mended %d runs", r.Written)
	}

	rec, _ := s.makeKeys("forged")
	rec.Endorsements[3][0] ^= 1
	x, body := newPack([]*run{must(s.operator(2).inspector(nil).parse(codec.Append(nil, rec.Fields)))})
	s.check(x.write(must(openDirectory(s.dir)), s.Manifest, body))
	liar := s.operator(2)
	inv := liar.takeInventory(os.DirFS(s.dir))
	forged := inv.file(x.name())
	forged.standings, forged.marks = []standing{confirmed}, []mark{{1}, {2}}
	s.check(liar.replaceIndex(must(openDirectory(s.dir)), inv, liar.newIndex(inv, inv.ordered(), noon)))
	if r := s.export(); len(r.Problems) != 1 || r.Written != 1 || len(s.verify().Problems) != 1 {
		t.Errorf("beside a false signature, an export writes %d runs, with the problems %v", r.Written, r.Problems)
	}
}

func TestARunThatTwoExportsHavePackedCountsOnce(t *testing.T) {
	s := newPackedSite(t)
	slow := heldUp{os.DirFS(s.data), s.dir, sync.OnceFunc(func() { s.export() })}
	must(s.operator(1).Export(t.Context(), slow, s.dir, noon))
	if len(s.packs()) != 2*leastFiles {
		t.Fatalf("the two have left %d packs", len(s.packs()))
	}
	s.checkWhole(packedRuns)
	s.rot(s.verify().files[0].path(), 100)
	r := must(s.operator(5).Restore(t.Context(), os.DirFS(s.dir), memdisk.New(nil), nil))
	if listed := must(r.Held(t.Context())).Len(); r.Written != packedRuns || listed != packedRuns {
		t.Errorf("a restore writes %d runs, and lists %d keys", r.Written, listed)
	}
}

func TestAnInterruptedExportGoesOnFromItsPacks(t *testing.T) {
	s := newPackedSite(t)
	o, ctx := s.stoppedAfter(1, "exporting", packedRuns/2)
	if _, err := o.Export(ctx, os.DirFS(s.data), s.dir, noon); !errors.Is(err, context.Canceled) {
		t.Fatalf("it ends with %v", err)
	}
	kept := s.packs()
	s.remove(contentsOf(kept[0])) // as if it had died between the two files
	if r := s.export(); r.Written != packedRuns-3*len(kept) {
		t.Errorf("after %d packs, the next export writes %d runs", len(kept), r.Written)
	}
	s.checkWhole(packedRuns)
}

func TestAnInterruptedVerifyKeepsItsProofsAndStillSeesDamage(t *testing.T) {
	s := newPackedSite(t)
	s.export()
	o, ctx := s.stoppedAfter(5, "checking", leastFiles)
	o.Checkpoint = filepath.Join(t.TempDir(), "cache", "checkpoint")
	if _, err := o.Verify(ctx, os.DirFS(s.dir)); !errors.Is(err, context.Canceled) {
		t.Fatalf("it ends with %v", err)
	}
	other := s.operator(4)
	other.Checkpoint = o.Checkpoint
	for name := range o.takeInventory(os.DirFS(s.dir)).files {
		if !o.openProofs().has(name.id) || other.openProofs().has(name.id) {
			t.Fatal("a pack's proof is lost, or serves another party")
		}
	}
	s.rot(s.packs()[0], 100)
	if r := must(o.Verify(t.Context(), os.DirFS(s.dir))); len(r.Problems) != 1 || r.Keys != packedRuns-1 {
		t.Errorf("the next finds %d keys, and the problems %v", r.Keys, r.Problems)
	}
	if _, err := os.Stat(o.Checkpoint); err == nil {
		t.Error("the checkpoint outlives the check")
	}
}

func TestAnIndexOfAHundredMillionRunsIsSmall(t *testing.T) {
	s := newSite(t, 1)
	files := make([]*file, 100_000_000/packEntries)
	standings := slices.Repeat([]standing{confirmed}, packEntries)
	for i := range files {
		files[i] = &file{fileName: fileName{ident.Digest{byte(i), byte(i >> 8)}, true}, standings: standings, marks: make([]mark, 7)}
	}
	o := s.operator(1)
	s.check(o.writeFile(must(openDirectory(s.dir)), indexName, o.newIndex(&inventory{}, files, noon)))
	x := must(o.readIndex(os.DirFS(s.dir), indexName))
	if size := len(s.read(indexName)); size > 4<<20 || len(x.packs) != len(files) || !slices.Equal(x.packs[7].eachStanding(), standings) {
		t.Errorf("it takes %d bytes, and lists %d of %d packs", size, len(x.packs), len(files))
	}
}

func FuzzPack(f *testing.F) {
	s := newSite(f, 1)
	o := s.operator(1)
	rec, _ := s.makeKeys("a")
	x, body := newPack([]*run{must(o.inspector(nil).parse(codec.Append(nil, rec.Fields)))})
	s.check(x.write(must(openDirectory(s.dir)), s.Manifest, body))
	f.Add(codec.Append(nil, x.fields), s.read(x.name().path()))
	f.Fuzz(func(t *testing.T, plain, pack []byte) {
		name := fileName{sha256.Sum256(plain), true}
		if atEnd := o.contentsAtEnd(name, pack); atEnd != nil && atEnd.name() != name {
			t.Fatal("a pack has another's contents")
		}
		x := parseContents(name, plain)
		if x == nil {
			return
		}
		for _, record := range x.open(pack, everyEntry) {
			if record != nil && !bytes.Equal(record, codec.Append(nil, rec.Fields)) {
				t.Fatal("a record that nobody sealed was read")
			}
		}
	})
}
