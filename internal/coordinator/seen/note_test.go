package seen

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/peers/facts"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func load(t *testing.T, path string) *Note {
	t.Helper()
	n, err := Load(path)
	must(t, err)
	return n
}

func keep(t *testing.T, path string) *Note {
	n := load(t, path)
	var keeping sync.WaitGroup
	keeping.Go(func() { n.Keep(t.Context(), slog.New(slog.DiscardHandler)) })
	t.Cleanup(keeping.Wait)
	return n
}

func freezing(key byte) [][]byte {
	var r freeze.Record
	r.Targets, r.Marks = []freeze.Target{{Key: ident.Key{key}}}, []freeze.Mark{{3: 1}}
	return [][]byte{codec.Append(nil, r.Fields)}
}

func freezes(n *Note) int {
	records, _ := n.Facts.Freezes()
	return len(records)
}

func TestWhatIsSyncedIsThereAtTheNextStart(t *testing.T) {
	path, c := filepath.Join(t.TempDir(), "note"), fixture.Seeded(1)
	next, err := c.Succeed(rand.NewChaCha8([32]byte{9}), 2, 3, 0b11110)
	must(t, err)
	n, id := keep(t, path), c.Manifest.Cluster().ID
	n.Facts.AddFiles([]*manifest.Manifest{c.Manifest, next.Manifest}, c.Policies[1:])
	n.Facts.Raise(id, 0, wire.Tally{Party: ident.MaxParties, Count: math.MaxUint64}, facts.Comparison{}) // a liar
	for count := range byte(3) {
		tally := wire.Tally{Cell: 2, Party: 1, Count: uint64(count) + 1, Last: ident.Digest{count}, Signature: [64]byte{1}}
		n.Facts.Raise(id, 0, tally, facts.Comparison{})
		must(t, n.Facts.RecallFreezes(freezing(count)))
		must(t, n.Sync(t.Context()))
		again := load(t, path)
		if got := again.Facts.Noted(next.Manifest).Tallies; !slices.Equal(got, wire.Tallies{tally}) || freezes(again) != int(count)+1 {
			t.Fatalf("after %d rounds, the note has %v and %d freezes", count, got, freezes(again))
		}
	}
	files, _ := load(t, path).Facts.Files()
	if f := files[0]; f.History.Successor().Edition() != next.Manifest.Edition() || f.Policies[1] != nil || f.Policies[7].Edition() != c.Policies[6].Edition() {
		t.Errorf("its signed files are %+v", f)
	}
}

func TestADamagedNoteIsNotTakenForNone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "note")
	must(t, os.WriteFile(path, nil, 0o600))
	if _, err := Load(path); err == nil {
		t.Error("an empty file is loaded")
	}
}

func TestAVolumeThatComesLateGivesAndGetsFreezes(t *testing.T) {
	for _, held := range []int{0, 1} {
		volume, mounted := t.TempDir(), filepath.Join(t.TempDir(), "state")
		before := load(t, filepath.Join(volume, "note"))
		must(t, before.Facts.RecallFreezes(freezing(1)[:held]))
		must(t, before.besides[0].write(slog.Default()))
		must(t, os.WriteFile(before.path, encode(before.Facts), 0o600))

		n := keep(t, filepath.Join(mounted, "note"))
		must(t, n.Facts.RecallFreezes(freezing(2)))
		if n.Sync(t.Context()) == nil {
			t.Fatal("it is synced with no volume")
		}
		must(t, os.Rename(volume, mounted))
		for n.Sync(t.Context()) != nil { // the first may have looked before the mount
		}
		if got := freezes(load(t, n.path)); got != held+1 {
			t.Errorf("the volume had %d freezes, and now has %d", held, got)
		}
	}
}

func TestTheNoteOfAnEarlierReleaseOpensWholeAndIsMadePrivate(t *testing.T) {
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS("testdata/0.7.0")))
	path := filepath.Join(dir, "note")
	must(t, os.Chmod(path+FreezesSuffix, 0o644))
	n := keep(t, path)
	read := n.Facts.Tallied()
	if len(read) != 1 || len(read[0].Tallies) != 14 || freezes(n) != 1 {
		t.Fatalf("it has %+v, and %d freezes", read, freezes(n))
	}
	for _, tally := range read[0].Tallies {
		if tally.Of == wire.OfKeys && (tally.Count != 2 || tally.Last == ident.Digest{}) {
			t.Errorf("it has %+v", tally)
		}
	}
	must(t, n.Sync(t.Context()))
	if again := load(t, path); !reflect.DeepEqual(again.Facts.Tallied(), read) || freezes(again) != 1 {
		t.Errorf("it then has %+v, and %d freezes", again.Facts.Tallied(), freezes(again))
	}
	if info, err := os.Stat(path + FreezesSuffix); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the freezes are in %v: %v", info.Mode(), err)
	}
}

func TestFreezesThatCannotBeReadAreNotOverwrittenAndTheNoteFails(t *testing.T) {
	path := filepath.Join(t.TempDir(), "note")
	file := path + FreezesSuffix
	before := load(t, path)
	must(t, before.Facts.RecallFreezes(freezing(1)))
	must(t, before.besides[0].write(slog.Default()))
	must(t, os.Rename(file, file+".aside"))
	must(t, os.Symlink(file, file)) // which even root cannot open

	n := keep(t, path)
	must(t, n.Facts.RecallFreezes(freezing(2)))
	if n.Sync(t.Context()) == nil || n.Err() == nil {
		t.Error("it is synced")
	}
	if _, err := os.Readlink(file); err != nil {
		t.Fatal("the file is overwritten")
	}
	must(t, os.Rename(file+".aside", file))
	for n.Sync(t.Context()) != nil { // the first may have looked before
	}
	if got := freezes(load(t, path)); got != 2 || n.Err() != nil {
		t.Errorf("it has %d freezes: %v", got, n.Err())
	}
}
